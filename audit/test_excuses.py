"""Only evidence about a job's own copies excuses its failure, its lost checkpoint or its lost result."""

import pytest

from .checker import durability, groups, service
from .test_promises import CHECKPOINTED, breaches, event, seen, status
from .testbed.stock import FOOTER, MAGIC, shards_in

MACHINES = ["m0", "m1", "m2", "m3"]
CLUSTER = event("machines", heads=MACHINES[:3], nodes=[f"{machine}-n0" for machine in MACHINES])
MANIFEST = event("manifest", job="b0-0", output="output-7-0", ids="snapshot-5-0")
OBJECTS = ["output-7-0", "snapshot-5-0", "snapshot-5-1", "checkpoint-7-8"]


def stock(machine, came=(), went=(), is_destroyed=False, is_hidden=False):
    shards = {"came": {name: [0] for name in came}, "went": {name: [0] for name in went}}
    causes = {"is_destroyed": is_destroyed, "is_hidden": is_hidden}
    return event("stock", process=f"{machine}-n0", machine=machine, **causes, **shards)


def away(*machines, role="node", start=5, end=50):
    return [event("away", role=role, process=f"{m}-n0", machine=m, start=start, end=end) for m in machines]


def fault(kind, *machines):
    return event("fault", kind=kind, machines=list(machines), start=5, end=50)


def failed_result(kind, message):
    reply = {"error": {"kind": kind, "message": message}}
    return event("result", arguments=["1"], job="b0-0", reply=reply, exit=1, files={})


def on(*machines, objects=OBJECTS):
    return [CLUSTER, MANIFEST, *(stock(machine, came=objects) for machine in machines)]


LOST = "both copies are lost or down"
HARMS = [
    (service.nothing_fails_without_cause, [seen(state="failed", error=LOST)]),
    (service.nothing_fails_without_cause, [failed_result("lost", LOST)]),
    (service.nothing_fails_without_cause, [failed_result("unavailable", LOST)]),
    (durability.acknowledged_output_is_never_lost_or_changed, [seen(error=LOST)]),
    (durability.jobs_resume_from_their_last_checkpoint, [CHECKPOINTED, seen(resumed_from=[0])]),
]
EXCUSES = {
    "both holders are dead": [*on("m0", "m1"), *away("m0", "m1")],
    "one is dead, and one cut off": [*on("m0", "m1"), *away("m0"), fault("cut_off", "m1")],
    "one is dead, and one wiped": [
        *on("m0", "m1"),
        *away("m0"),
        stock("m1", went=OBJECTS, is_destroyed=True),
    ],
}
NO_EXCUSES = {
    "two are dead, of which one is a holder": [*on("m0", "m1"), *away("m0", "m2")],
    "both holders of other objects are dead": [
        *on("m2", "m3"),
        *on("m0", "m1", objects=["output-7-1", "snapshot-6-0", "checkpoint-6-3"])[2:],
        *away("m0", "m1"),
    ],
    "the holders are away in turn": [
        *on("m0", "m1"),
        *away("m0", start=1, end=2),
        status() | {"start": 3.5, "end": 4},
        *away("m1"),
    ],
    "everything restarts at once": [*on("m0", "m1"), *away(*MACHINES), fault("kill_everything", *MACHINES)],
    "the holders cannot reach each other": [*on("m0", "m1"), fault("cut_link", "m0", "m1")],
    "one is dead, and the other's disk is full": [*on("m0", "m1"), *away("m0"), fault("fill_disk", "m1")],
    "the cluster has deleted one copy": [
        *on("m0", "m1"),
        stock("m1", went=OBJECTS),
        *away("m0", "m1", start=7),
    ],
}


@pytest.mark.parametrize("promise, harm", HARMS)
@pytest.mark.parametrize("case", EXCUSES)
def test_the_loss_of_both_copies_is_an_excuse(promise, harm, case, tmp_path):
    assert not breaches(promise, EXCUSES[case] + harm, tmp_path)


@pytest.mark.parametrize("promise, harm", HARMS)
@pytest.mark.parametrize("case", NO_EXCUSES)
def test_nothing_less_is_an_excuse(promise, harm, case, tmp_path):
    assert breaches(promise, NO_EXCUSES[case] + harm, tmp_path)


def test_the_loss_of_both_copies_excuses_no_other_failure(tmp_path):
    events = [*on("m0", "m1"), *away("m0", "m1"), seen(state="failed", error="the quota is 0")]
    assert breaches(service.nothing_fails_without_cause, events, tmp_path)


def test_a_leader_may_name_fewer_than_two_holders_only_while_they_are_away(tmp_path):
    def objections(*dead):
        events = [*on("m0", "m1"), *away(*dead), seen(stored_on=[])]
        return breaches(durability.done_means_on_two_machines, events, tmp_path)

    assert not objections("m0", "m1")
    assert not objections(*MACHINES)
    assert objections("m0", "m2")


def test_a_command_may_give_up_only_while_no_coordinator_can_answer(tmp_path):
    def objections(*dead):
        gave_up = failed_result("unavailable", "cannot reach the cluster (no answer)")
        events = [*on("m0", "m1"), *away(*dead, role="coordinator"), gave_up]
        return breaches(service.nothing_fails_without_cause, events, tmp_path)

    assert not objections("m0", "m1", "m2")
    assert objections("m0", "m1")


def test_a_rerun_starts_afresh_and_then_keeps_its_checkpoints(tmp_path):
    rule = durability.jobs_resume_from_their_last_checkpoint
    rerun = [CHECKPOINTED, event("rerun", job="b0-0", reply=None), seen(state="running")]
    assert not breaches(rule, [*rerun, CHECKPOINTED, seen(resumed_from=[8])], tmp_path)
    assert breaches(rule, [*rerun, CHECKPOINTED, seen(resumed_from=[0])], tmp_path)


@pytest.mark.parametrize("answer, loss", [(None, []), (404, [stock("m1", went=OBJECTS, is_destroyed=True)])])
def test_a_silent_or_wiped_machine_counts_only_if_the_copy_was_on_its_disk(answer, loss, tmp_path):
    answers = [
        {"machine": "m0", "status": 200, "digest": "a"},
        {"machine": "m1", "status": answer, "digest": None},
    ]
    search = event("copies", job="b0-0", blob="output-7-0-0-0", answers=answers)
    rule = durability.done_means_on_two_machines
    assert not breaches(rule, [*on("m0", "m1"), *loss, search], tmp_path)
    assert breaches(rule, [*on("m0"), fault("wipe", "m1"), search], tmp_path)


def test_a_copy_that_a_mount_has_hidden_counts_only_until_none_is_said_to_be_missing(tmp_path):
    def objections(*events):
        answers = [
            {"machine": "m0", "status": 200, "digest": "a"},
            {"machine": "m1", "status": 404, "digest": None},
        ]
        search = event("copies", job="b0-0", blob="output-7-0-0-0", answers=answers, start=30, end=31)
        events = [*on("m0", "m1"), fault("mount_late", "m1"), *events, search]
        return breaches(durability.done_means_on_two_machines, events, tmp_path)

    hidden = stock("m1", went=OBJECTS, is_hidden=True) | {"start": 10, "end": 10}
    assert not objections(hidden)
    assert objections(hidden, status() | {"start": 20, "end": 21})
    assert objections(hidden | {"is_hidden": False})


def test_a_copy_that_is_first_seen_after_a_power_loss_counts_only_if_its_node_has_not_run_since(tmp_path):
    def objections(stopped_at, back_at):
        answers = [
            {"machine": "m0", "status": 200, "digest": "a"},
            {"machine": "m1", "status": None, "digest": None},
        ]
        search = event("copies", job="b0-0", blob="output-7-0-0-0", answers=answers, start=30, end=31)
        found = stock("m1", came=OBJECTS) | {"start": 35, "end": 35}
        events = [*on("m0"), search, found, *away("m1", start=stopped_at, end=back_at)]
        return breaches(durability.done_means_on_two_machines, events, tmp_path)

    assert not objections(29, 40)
    assert objections(29, 33)
    assert objections(32, 40)


def test_groups_are_counted_in_the_timeline_whatever_the_report_says(tmp_path):
    def objections(*times):
        spans = [{"work": "cc", "start": start, "end": end, "attempts": 1} for start, end in times]
        report = {"groups": 1, "timeline": {"groups": [{"spans": [span]} for span in spans]}}
        events = [event("submit", key="b0", reply=None), event("night", key="b0", asked=1, report=report)]
        return breaches(groups.no_more_groups_than_were_asked_for, events, tmp_path)

    assert not objections((0, 2), (2, 4))
    assert objections((0, 2), (1, 4))


def test_a_pack_is_read_by_its_table(tmp_path):
    # One blob: an output, of run 300 and lane 2, shard 4, piece 0, at offset 0, of 3 bytes, and its checksum.
    table = bytes([1, 1, 0xAC, 0x02, 2, 4, 0, 0, 3, 99])
    (tmp_path / "pack").write_bytes(b"abc" + table + FOOTER.pack(len(table), 0, MAGIC))
    assert shards_in(tmp_path / "pack") == {("output-300-2", 4)}
