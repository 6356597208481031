"""Holds a record against the promises of docs/promises.md.

A promise is a function that reads the `History` and yields its breaches. A new one is a function in one of
these modules, a line in `PROMISES`, a row in the document, and a case in `test_promises.py` that breaks it.
"""

import json
from pathlib import Path

from . import answers, durability, groups, isolation, service
from .coverage import coverage
from .history import History

PROMISES = [
    answers.answers_are_right_and_whole,
    answers.communities_can_be_found_again,
    answers.an_export_is_right_and_whole,
    answers.downloads_are_whole_or_absent,
    answers.nothing_stale_is_passed_off_as_new,
    answers.a_load_is_whole,
    durability.done_means_on_two_machines,
    durability.no_job_is_done_before_its_snapshot_is_loaded,
    durability.what_is_acknowledged_survives_a_power_loss,
    durability.acknowledged_output_is_never_lost_or_changed,
    durability.a_job_that_has_ended_stays_so,
    durability.what_was_accepted_stays_until_removed,
    durability.a_repeated_submission_runs_once,
    durability.jobs_resume_from_their_last_checkpoint,
    durability.a_loss_beyond_the_bounds_is_admitted_and_mended,
    groups.no_more_groups_than_were_asked_for,
    groups.a_lost_machine_interrupts_only_its_own_group,
    groups.a_slow_machine_stays_up,
    groups.no_sound_machine_is_called_slow,
    isolation.nobody_touches_what_is_not_theirs,
    isolation.nobody_passes_their_quota,
    isolation.no_job_waits_for_those_that_share_its_pass,
    isolation.everybody_gets_a_turn,
    isolation.an_attack_deposes_no_leader_and_evicts_no_node,
    isolation.the_operator_can_stop_a_load,
    isolation.memory_stays_within_its_limit,
    isolation.data_folders_are_private,
    service.nothing_fails_without_cause,
    service.a_job_waits_for_those_it_uses,
    service.no_process_panics_or_exits_unasked,
    service.one_machine_sets_a_load_back_only_a_few_times,
    service.kept_results_depose_no_leader,
    service.a_job_that_waits_says_why,
    service.nothing_is_stuck,
]


def report(binary: Path, folder: Path) -> bool:
    history = History(binary, folder)
    breaches = {rule.__name__.replace("_", " "): list(dict.fromkeys(rule(history))) for rule in PROMISES}
    counts = coverage(history) | {"times that a rule was waived": +history.evidence.excused}
    for name, count in counts.items():
        print(f"{name}: {json.dumps(count)}")
    for name, found in breaches.items():
        print(f"BROKEN {len(found)} times: {name}" if found else f"kept: {name}")
        for breach in found[:5]:
            print(f"    {breach if len(breach) < 800 else breach[:400] + ' … ' + breach[-400:]}")
    (folder / "verdict.json").write_text(json.dumps({"coverage": counts, "breaches": breaches}, indent=1))
    return not any(breaches.values())
