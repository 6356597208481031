"""Each rule of the checker, seen to object to a small record that breaks it."""

import json
from pathlib import Path

import pytest

from .checker import answers, durability, groups, isolation, service
from .checker.history import History


def job(**fields):
    usual = {"id": 1, "name": "b0-0", "state": "done", "rows": 5, "error": None, "stored_on": ["m0", "m1"]}
    return usual | {"checkpointed_superstep": None, "resumed_from": [], "ended_at": 0} | fields


def seen(**fields):
    return {"event": "watch", "reply": [job(**fields)], "gone": []}


def result(digest="a", exit=0, **fields):
    call = {"event": "result", "arguments": ["1"], "job": "b0-0", "reply": {}, "exit": exit}
    return call | {"files": {"_SUCCESS": "empty", "result.parquet": digest}} | fields


def load(edges):
    reply = {"vertices": 5, "edges": edges, "repeated_edges": 0, "self_loops": 0}
    return {"event": "load", "graph": "g", "exit": 0, "reply": reply}


def copies(*holders):
    answers = [{"machine": m, "status": 200, "digest": "a"} for m in holders]
    return {"event": "copies", "job": "b0-0", "blob": "part", "answers": answers}


def killed(machine):
    return {"event": "fault", "kind": "kill_machine", "machines": [machine]}


def misused_key(status):
    return {"event": "misused key", "key": "b0", "status": status}


def last_listing(*jobs):
    return {"event": "jobs", "final": True, "exit": 0, "reply": list(jobs)}


def event(name, **fields):
    return {"event": name, **fields}


def status(down=(), leader="m0-c", **fields):
    return event("status", down=list(down), leader=[leader], under_replicated=0, **fields)


def peak(role, mib):
    return event("peak", role=role, process="p", bytes=mib << 20, limit=64 << 20 if role == "node" else None)


def exited(role, code, said=""):
    return event("exit", role=role, process="p", machine="m0", code=code, said=said)


def lasting(kind, *machines):
    return event("fault", kind=kind, machines=list(machines), start=0, end=99)


def night(asked, ran_in):
    return event("night", key="b0", asked=asked, report={"groups": ran_in, "timeline": {"groups": []}})


def group_lost(*interrupted):
    return event("group lost", elsewhere=["b", "c"], interrupted=interrupted)


def starved(later_leader):
    return event("starved", leaders=["m0-c", later_leader], start=0, end=99)


def early(is_loaded, saved=(), done=()):
    return event("early", key="b0", is_loaded=is_loaded, running=["b0-0"], saved=saved, done=done)


def chain(state_of_used, state):
    """A batch whose second job uses its first, and a listing of it."""
    batch = event(
        "batch", key="b0", graph="g", jobs=[{"name": "b0-0"}, {"name": "b0-1", "uses": {"u": "b0-0"}}]
    )
    jobs = [job(state=state_of_used), job(id=2, name="b0-1", state=state, error="no result")]
    return [batch, last_listing(*jobs) | {"arguments": []}]


def breaches(promise, events, folder):
    opening = [
        {"event": "loading", "graph": "g", "dataset": "d"},
        {"event": "batch", "key": "b0", "graph": "g", "jobs": [{"name": "b0-0", "algorithm": "cc"}]},
    ]
    lines = [json.dumps({"start": t, "end": t + 0.5} | event) for t, event in enumerate(opening + events)]
    (folder / "record.jsonl").write_text("\n".join(lines))
    return list(promise(History(None, folder)))


CHECKPOINTED = seen(state="running", checkpointed_superstep=8)
DRAINING = {"event": "fault", "kind": "drain_node", "machines": ["m1"]}
BLAMED = seen(state="failed", error="it crashed its nodes")
GONE_BACK = "error: the catalogue has gone back"
OLD_CATALOGUE = lasting("old_catalogue", "m0")
FULL_DISK = lasting("fill_disk", "m0")
ATTACK = lasting("garbage")
FOUND_SLOW = event("found slow", machine="m0", start=0, end=99)
CALLED_SLOW = status(slow={"m0": "its link"})
FAILED = seen(state="failed", error="too few machines")


@pytest.mark.parametrize(
    "promise, kept, broken",
    [
        (answers.downloads_are_whole_or_absent, [result()], [result(exit=1)]),
        (durability.done_means_on_two_machines, [copies("m0", "m1")], [copies("m2", "m2")]),
        (durability.done_means_on_two_machines, [seen()], [seen(stored_on=["m0"])]),
        (durability.acknowledged_output_is_never_lost_or_changed, [result()] * 2, [result(), result("b")]),
        (
            durability.acknowledged_output_is_never_lost_or_changed,
            [seen()],
            [killed("m0"), seen(error="lost")],
        ),
        (durability.a_job_that_has_ended_stays_so, [CHECKPOINTED, seen()], [seen(), CHECKPOINTED]),
        (durability.what_was_accepted_stays_until_removed, [last_listing(job())], [seen(), last_listing()]),
        (durability.a_repeated_submission_runs_once, [seen(), seen()], [seen(), seen(id=2)]),
        (durability.a_repeated_submission_runs_once, [misused_key(409)], [misused_key(200)]),
        (
            durability.jobs_resume_from_their_last_checkpoint,
            [CHECKPOINTED, killed("m0"), seen(resumed_from=[8])],
            [CHECKPOINTED, killed("m0"), seen(resumed_from=[4])],
        ),
        (
            durability.jobs_resume_from_their_last_checkpoint,
            [CHECKPOINTED, killed("m0"), CHECKPOINTED],
            [CHECKPOINTED, killed("m0"), seen(state="running")],
        ),
        (
            durability.no_job_is_done_before_its_snapshot_is_loaded,
            [early(False), early(True, done=["b0-0"])],
            [early(False, done=["b0-0"])],
        ),
        (
            durability.no_job_is_done_before_its_snapshot_is_loaded,
            [early(True, saved=["b0-0"])],
            [early(False, saved=["b0-0"])],
        ),
        (answers.a_load_is_whole, [load(9), load(9)], [load(9), load(8)]),
        (service.nothing_fails_without_cause, [], [killed("m0"), killed("m1"), FAILED]),
        (service.nothing_fails_without_cause, [DRAINING], [DRAINING, killed("m0"), FAILED]),
        (service.nothing_fails_without_cause, [], [killed("m0"), killed("m1"), BLAMED]),
        (durability.a_loss_beyond_the_bounds_is_admitted_and_mended, [result()], [result(expect="lost")]),
        (service.nothing_is_stuck, [last_listing(job())], [last_listing(job(state="queued"))]),
        (service.nothing_fails_without_cause, [ATTACK], [ATTACK, killed("m0"), FAILED]),
        (service.a_job_that_waits_says_why, [seen(state="queued", waiting="memory")], [seen(state="queued")]),
        (durability.a_repeated_submission_runs_once, [], [misused_key(503)]),
        (
            answers.downloads_are_whole_or_absent,
            [result(files={"result.parquet": "a", "_SUCCESS": "b"})],
            [result(exit=1, files={"_SUCCESS": "b"})],
        ),
        (
            answers.nothing_stale_is_passed_off_as_new,
            [event("reused key", what="a load", stale=False)],
            [event("reused key", what="a load", stale=True)],
        ),
        (
            answers.nothing_stale_is_passed_off_as_new,
            [event("reused folder", states=["failed"], files=[])],
            [event("reused folder", states=["failed"], files=["result.parquet"])],
        ),
        (
            durability.what_is_acknowledged_survives_a_power_loss,
            [event("survivors", job="b0-0", blob="part", holders=["m0", "m1"])],
            [event("survivors", job="b0-0", blob="part", holders=["m0"])],
        ),
        (
            durability.what_was_accepted_stays_until_removed,
            [event("read back", accepted=[7], listed=[7])],
            [event("read back", accepted=[7], listed=[])],
        ),
        (
            isolation.nobody_touches_what_is_not_theirs,
            [event("trespass", what="rm", status=403)],
            [event("trespass", what="rm", status=200)],
        ),
        (
            isolation.nobody_passes_their_quota,
            [event("held", user="u", quota="kept_jobs", limit=50, held=50)],
            [event("held", user="u", quota="kept_jobs", limit=50, held=51)],
        ),
        (
            isolation.an_attack_deposes_no_leader_and_evicts_no_node,
            [ATTACK, status(), status()],
            [ATTACK, status(), status(leader="m1-c")],
        ),
        (
            isolation.an_attack_deposes_no_leader_and_evicts_no_node,
            [ATTACK, status(), killed("m0"), status(down=["m0"])],
            [ATTACK, status(), status(down=["m0"])],
        ),
        (
            isolation.the_operator_can_stop_a_load,
            [event("load stopped", graph="g", goes_on=False)],
            [event("load stopped", graph="g", goes_on=True)],
        ),
        (
            isolation.no_job_waits_for_those_that_share_its_pass,
            [event("companions", job=job())],
            [event("companions", job=job(state="running", superstep=3001))],
        ),
        (
            isolation.everybody_gets_a_turn,
            [event("turn", what="b0-0", waited=60)],
            [event("turn", what="b0-0", waited=100)],
        ),
        (isolation.the_operator_can_stop_a_load, [], [event("load begun", graph="g", hidden=True)]),
        (isolation.memory_stays_within_its_limit, [peak("node", 64)], [peak("node", 65)]),
        (isolation.memory_stays_within_its_limit, [peak("coordinator", 65)], [peak("coordinator", 2500)]),
        (
            isolation.data_folders_are_private,
            [event("folder", process="p", mode=0o700)],
            [event("folder", process="p", mode=0o755)],
        ),
        (service.no_process_panics_or_exits_unasked, [], [event("panic", process="p", said="panicked at")]),
        (
            service.no_process_panics_or_exits_unasked,
            [OLD_CATALOGUE, exited("coordinator", 1, GONE_BACK)],
            [OLD_CATALOGUE, exited("coordinator", 101, GONE_BACK)],
        ),
        (service.no_process_panics_or_exits_unasked, [], [OLD_CATALOGUE, exited("coordinator", 1, "other")]),
        (
            service.no_process_panics_or_exits_unasked,
            [FULL_DISK, exited("node", 1)],
            [FULL_DISK, exited("node", -6)],
        ),
        (service.no_process_panics_or_exits_unasked, [], [FULL_DISK, exited("coordinator", 1)]),
        (groups.no_more_groups_than_were_asked_for, [night(3, 2), night(None, 7)], [night(1, 2)]),
        (groups.a_lost_machine_interrupts_only_its_own_group, [group_lost("a")], [group_lost("a", "b")]),
        (groups.a_slow_machine_stays_up, [FOUND_SLOW, status()], [FOUND_SLOW, status(down=["m0"])]),
        (
            groups.no_sound_machine_is_called_slow,
            [lasting("slow_link", "m0"), status(), CALLED_SLOW],
            [lasting("slow_link", "m1"), status(), CALLED_SLOW],
        ),
        (service.kept_results_depose_no_leader, [starved("m0-c"), status()], [starved("m1-c")]),
        (
            service.kept_results_depose_no_leader,
            [status(leader="m1-c")],
            [starved("m0-c"), status(leader="m1-c")],
        ),
        (
            service.one_machine_sets_a_load_back_only_a_few_times,
            [event("load set back", graph="g", count=3)],
            [event("load set back", graph="g", count=9)],
        ),
        (service.a_job_waits_for_those_it_uses, chain("done", "running"), chain("running", "done")),
        (service.nothing_fails_without_cause, chain("done", "done"), chain("done", "failed")),
        (
            durability.what_is_acknowledged_survives_a_power_loss,
            [event("resumed", job="b0-0", checkpoint=10, restarts=[15])],
            [event("resumed", job="b0-0", checkpoint=10, restarts=[0, 15])],
        ),
        (
            answers.an_export_is_right_and_whole,
            [event("exported", key="b0", whole=False, files={})],
            [event("exported", key="b0", whole=True, files={"b0-0/part-0.parquet": "a"})],
        ),
    ],
)
def test_the_checker_tells_a_broken_promise_from_a_kept_one(promise, kept, broken, tmp_path):
    assert not breaches(promise, kept, tmp_path)
    assert breaches(promise, broken, tmp_path)


@pytest.mark.parametrize("rows, is_broken", [(b"first", False), (b"other", True)])
def test_leiden_must_repeat_its_rows_but_not_its_footer(rows: bytes, is_broken: bool, tmp_path: Path) -> None:
    files = {"b1-0": b"first", "b1-1": rows}
    (tmp_path / "results").mkdir()
    for name, pages in files.items():
        (tmp_path / "results" / name).write_bytes(pages + name.encode() + b"\x04\0\0\0PAR1")
    batch = event("batch", key="b1", graph="g", jobs=[{"name": it, "algorithm": "leiden"} for it in files])
    events = [batch, *(result(name, job=name) for name in files)]
    assert bool(breaches(answers.communities_can_be_found_again, events, tmp_path)) == is_broken
