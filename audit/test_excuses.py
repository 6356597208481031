"""Only evidence about a job's own copies excuses its failure, its lost checkpoint or its lost result."""

import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from .checker import durability, groups, history, service
from .copies import CopyFinder
from .record import Record, read
from .test_promises import CHECKPOINTED, breaches, event, seen, status
from .testbed.stock import FOOTER, MAGIC, Stock, shards_in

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
    "both holders are in one rack": [
        CLUSTER | {"racks": {"m0": 0, "m1": 0}},
        *on("m0", "m1")[1:],
        *away("m0", "m1"),
    ],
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


@pytest.mark.parametrize("case", EXCUSES)
def test_a_job_must_wait_for_a_holder_that_is_only_away(case: str, tmp_path: Path) -> None:
    promise, harm = HARMS[0]
    assert breaches(promise, EXCUSES[case] + harm, tmp_path)


@pytest.mark.parametrize("second", [stock("m1", went=OBJECTS, is_destroyed=True), fault("rot", "m1")])
def test_a_job_may_fail_if_neither_copy_can_come_back(second: dict, tmp_path: Path) -> None:
    promise, harm = HARMS[0]
    events = [*on("m0", "m1"), stock("m0", went=OBJECTS, is_destroyed=True), second]
    assert not breaches(promise, events + harm, tmp_path)


def wiped(*machines: str, objects: list[str] = OBJECTS) -> list[dict]:
    return [stock(machine, went=objects, is_destroyed=True) for machine in machines]


OTHERS = ["snapshot-6-0"]
LESSER_LOSSES = {
    "one holder is wiped": [*on("m0", "m1"), *wiped("m0")],
    "one is wiped, and another machine rots": [*on("m0", "m1"), *wiped("m0"), fault("rot", "m2")],
    "one is wiped, and the other's disk is full": [*on("m0", "m1"), *wiped("m0"), fault("fill_disk", "m1")],
    "both holders of other objects are wiped": [
        *on("m2", "m3"),
        *on("m0", "m1", objects=OTHERS)[2:],
        *wiped("m0", "m1", objects=OTHERS),
    ],
    "both were in one rack": [
        CLUSTER | {"racks": {"m0": 0, "m1": 0}},
        *on("m0", "m1")[1:],
        *wiped("m0", "m1"),
    ],
    "it deleted the other": [*on("m0", "m1"), stock("m1", went=OBJECTS), *wiped("m0")],
}


@pytest.mark.parametrize("case", LESSER_LOSSES)
def test_no_lesser_loss_of_disks_lets_a_job_fail(case: str, tmp_path: Path) -> None:
    promise, harm = HARMS[0]
    assert breaches(promise, LESSER_LOSSES[case] + harm, tmp_path)


@pytest.mark.parametrize("promise, harm", HARMS[1:])
@pytest.mark.parametrize("case", EXCUSES)
def test_the_loss_of_both_copies_is_an_excuse(promise, harm, case, tmp_path):
    assert not breaches(promise, EXCUSES[case] + harm, tmp_path)


@pytest.mark.parametrize("promise, harm", HARMS)
@pytest.mark.parametrize("case", NO_EXCUSES)
def test_nothing_less_is_an_excuse(promise, harm, case, tmp_path):
    assert breaches(promise, NO_EXCUSES[case] + harm, tmp_path)


def test_the_loss_of_both_copies_excuses_no_other_failure(tmp_path):
    events = [*on("m0", "m1"), *wiped("m0", "m1"), seen(state="failed", error="the quota is 0")]
    assert breaches(service.nothing_fails_without_cause, events, tmp_path)


def test_a_leader_may_name_fewer_than_two_holders_only_while_they_are_away(tmp_path):
    def objections(*dead):
        events = [*on("m0", "m1"), *away(*dead), seen(stored_on=[])]
        return breaches(durability.done_means_on_two_machines, events, tmp_path)

    assert not objections("m0", "m1")
    assert not objections(*MACHINES)
    assert objections("m0", "m2")


def missing(*counts: int, times: tuple[float, ...] = (15, 19)) -> list[dict]:
    looks = zip(times, counts, strict=True)
    return [status(["m1"]) | {"start": at, "end": at, "under_replicated": count} for at, count in looks]


def objects_to_one_holder(
    events: list[dict],
    folder: Path,
    named: tuple[str, ...] = ("m0",),
    before: str = "done",
    at: float = 20,
    ended_at: float = 19,
) -> bool:
    earlier = seen(state=before) | {"start": 4, "end": 4.5}
    listing = seen(stored_on=list(named), ended_at=ended_at * 1000) | {"start": at, "end": at + 0.5}
    return bool(breaches(durability.done_means_on_two_machines, [*events, earlier, listing], folder))


REBUILDING = [*on("m0", "m1"), *away("m1"), *missing(9, 5)]
NOT_REBUILDING = {
    "nobody is away": [*on("m0", "m1"), *missing(9, 5)],
    "the absent machine never had it": [*on("m0"), *away("m1"), *missing(9, 5)],
    "it lacked one part": [*REBUILDING, stock("m0") | {"came": {"output-7-0": [1]}}],
    "the named machine lacks one part": [*REBUILDING, stock("m1") | {"came": {"output-7-0": [1]}}],
    "the cluster had deleted its copy": [
        *on("m0", "m1"),
        stock("m1", went=OBJECTS),
        *away("m1", start=9),
        *missing(9, 5),
    ],
    "both are in one rack": [CLUSTER | {"racks": {"m0": 0, "m1": 0}}, *REBUILDING[1:]],
    "it may only be reconnecting": [*on("m0", "m1"), *away("m1", start=18.5), *missing(9, 5)],
    "a holder in reach is not named": [*on("m0", "m1", "m2"), *away("m1", start=10), *missing(9, 5)],
    "no copy is said to be missing": [*on("m0", "m1"), *away("m1"), *missing(0, 0)],
    "for a moment none was": [*on("m0", "m1"), *away("m1"), *missing(0, 9, 5, times=(8, 15, 19))],
}


def test_a_leader_may_name_one_holder_while_the_copies_that_the_audit_took_are_rebuilt(
    tmp_path: Path,
) -> None:
    assert not objects_to_one_holder(REBUILDING, tmp_path)
    assert not objects_to_one_holder([*on("m0", "m1"), *wiped("m1"), *missing(9, 5)], tmp_path)
    assert objects_to_one_holder(REBUILDING, tmp_path, named=())
    assert objects_to_one_holder(REBUILDING, tmp_path, named=("m2",))


def test_a_job_that_is_first_seen_with_one_holder_must_have_ended_before_the_loss(tmp_path: Path) -> None:
    assert objects_to_one_holder(REBUILDING, tmp_path, before="running")
    assert not objects_to_one_holder(REBUILDING, tmp_path, before="running", ended_at=4.9)


def test_an_earlier_outage_of_the_same_holder_is_no_part_of_this_one(tmp_path: Path) -> None:
    first = [*away("m1", start=6, end=18), *missing(0, times=(17,)), status() | {"start": 20, "end": 20}]
    second = [*away("m1", start=36, end=99), *missing(9, 5, times=(38, 39))]
    assert not objects_to_one_holder([*on("m0", "m1"), *first, *second], tmp_path, at=40)


def test_repair_may_take_long_but_not_stand_still_for_half_a_minute(tmp_path: Path) -> None:
    def objects_to(*counts: int) -> bool:
        events = [*on("m0", "m1"), *away("m1", end=99), *missing(*counts, times=(10, 30, 45, 65))]
        return objects_to_one_holder(events, tmp_path, at=70)

    assert not objects_to(9, 8, 7, 6)
    assert objects_to(9, 9, 7, 6)
    assert objects_to(9, 8, 8, 8)


@pytest.mark.parametrize("down", [["m1"], []])
def test_repair_must_gain_ground_even_if_the_machine_is_back_with_an_empty_disk(
    down: list[str], tmp_path: Path
) -> None:
    def objects_to(*counts: int, faults: tuple[dict, ...] = ()) -> bool:
        looks = [look | {"down": down} for look in missing(*counts, times=(10, 20, 35, 45, 55, 65))]
        loss = stock("m1", went=OBJECTS, is_destroyed=True) | {"start": 8, "end": 8}
        return objects_to_one_holder([*on("m0", "m1"), loss, *looks, *faults], tmp_path, at=70)

    assert not objects_to(2, 9, 8, 7, 7, 6)
    assert objects_to(9, 9, 9, 9, 9, 9)
    assert objects_to(9, 5, 8, 6, 8, 7)
    assert not objects_to(9, 5, 4, 8, 7, 6, faults=(fault("kill_machine", "m2") | {"start": 40, "end": 42},))


def test_a_copy_that_repair_has_made_must_be_named_within_half_a_minute(tmp_path: Path) -> None:
    fetched = stock("m2", came=OBJECTS) | {"start": 12, "end": 12}
    events = [*on("m0", "m1"), *away("m1", end=99), *missing(9, 5), fetched]
    assert not objects_to_one_holder(events, tmp_path, at=41)
    assert objects_to_one_holder(events, tmp_path, at=43)


def test_only_an_empty_file_passes_for_a_note_of_what_was_awaited() -> None:
    files = {".awaited-a/1-2-waiting": history.EMPTY, ".awaited-a/result.parquet": "a"}
    assert list(history.results_in({"files": files})) == [".awaited-a/result.parquet"]


@pytest.mark.parametrize("case", NOT_REBUILDING)
def test_nothing_less_excuses_a_single_holder(case: str, tmp_path: Path) -> None:
    assert objects_to_one_holder(NOT_REBUILDING[case], tmp_path)


def test_a_command_may_give_up_only_while_no_coordinator_can_answer(tmp_path):
    def objections(*dead):
        gave_up = failed_result("unavailable", "cannot reach the cluster (no answer)")
        events = [*on("m0", "m1"), *away(*dead, role="coordinator"), gave_up]
        return breaches(service.nothing_fails_without_cause, events, tmp_path)

    assert not objections("m0", "m1", "m2")
    assert objections("m0", "m1")


def test_a_full_catalogue_may_refuse_only_new_work_and_only_while_it_is_full(tmp_path):
    def objections(command, *before, full_until=50, message=service.NO_ROOM):
        refusal = failed_result("over_quota", message) | {"event": command, "key": "b0"}
        events = [event("catalogue full", start=0, end=full_until), *before, refusal]
        return breaches(service.nothing_fails_without_cause, events, tmp_path)

    assert not objections("submit")
    assert not objections("load")
    assert objections("submit", full_until=1)
    assert objections("submit", message="the quota is 0")
    assert objections("submit", seen(state="queued"))
    for command in "rm", "result", "asked status":
        assert objections(command)


def test_a_rerun_starts_afresh_and_then_keeps_its_checkpoints(tmp_path):
    rule = durability.jobs_resume_from_their_last_checkpoint
    rerun = [CHECKPOINTED, event("rerun", job="b0-0", reply=None), seen(state="running")]
    assert not breaches(rule, [*rerun, CHECKPOINTED, seen(resumed_from=[8])], tmp_path)
    assert breaches(rule, [*rerun, CHECKPOINTED, seen(resumed_from=[0])], tmp_path)


@pytest.mark.parametrize("code, loss", [(None, []), (404, [stock("m1", went=OBJECTS, is_destroyed=True)])])
def test_a_silent_or_wiped_machine_counts_only_if_the_copy_was_on_its_disk(code, loss, tmp_path):
    answers = [
        {"machine": "m0", "status": 200, "digest": "a"},
        {"machine": "m1", "status": code, "digest": None},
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


def answer(machine, status, end=31):
    digest = "a" if status == 200 else None
    return {"node": f"{machine}-n0", "machine": machine, "status": status, "digest": digest, "end": end}


def search(*answers, late=(), start=30, end=31):
    found = {"answers": list(answers), "late_answers": list(late)}
    return event("copies", job="b0-0", blob="output-7-0-0-0", start=start, end=end, **found)


@pytest.mark.parametrize("before", [[], [stock("m1", came=OBJECTS), stock("m1", went=OBJECTS)]])
def test_a_copy_that_is_seen_only_after_a_power_loss_counts_from_when_it_was_stored(before, tmp_path):
    def objections(stored_at):
        found = stock("m1", came=OBJECTS) | {"start": stored_at, "end": 35}
        events = [*on("m0"), *before, search(answer("m0", 200), answer("m1", None)), found]
        return breaches(durability.done_means_on_two_machines, events + away("m1", start=29), tmp_path)

    assert not objections(stored_at=28.9)
    assert objections(stored_at=34)


def test_a_copy_that_moves_during_the_search_counts_only_if_some_disk_had_it_throughout(tmp_path):
    def objections(*events, giver="m2", first=(("m1", 404, 30.2), ("m2", 404, 30.6)), late=200, at=30.4):
        answers = [answer("m0", 200, 30.1), *(answer(*each) for each in first)]
        arrival = stock("m1", came=OBJECTS) | {"start": at, "end": 30.9}
        events = [*on("m0", giver), *events, arrival, search(*answers, late=[answer("m1", late)])]
        return breaches(durability.done_means_on_two_machines, events, tmp_path)

    def left(at):
        return stock("m2", went=OBJECTS) | {"start": at, "end": at}

    assert not objections()
    assert not objections(left(30.5))
    assert objections(left(30.3))
    assert objections(left(29))
    assert objections(at=30.7)
    assert objections(late=404)
    assert objections(first=[("m2", 404, 30.5), ("m1", 404, 30.6)])
    # A second copy that is written late has no giver but the holder of the first.
    assert objections(giver="m0")
    assert objections(giver="m0", first=[("m2", 404, 30.6)])
    # The node had only just joined, and was not asked.
    assert not objections(first=[("m2", 404, 30.6)])
    assert not objections(left(29.5), first=[("m2", 404, 30.6)], at=29)


def test_a_search_that_finds_one_copy_asks_again_wherever_a_disk_has_another(tmp_path):
    nodes = [{"id": f"{machine}-n0", "machine": machine, "url": machine} for machine in MACHINES[:3]]
    replies = {"m0": [200], "m1": [404, 200], "m2": [404], "m3": [200]}
    record = Record(tmp_path)
    client = SimpleNamespace(record=record, request=lambda url, *_, **__: (replies[url].pop(0), b"a"))
    holders = [SimpleNamespace(name=f"{each}-n0", machine=each, url=each) for each in ("m0", "m1", "m3")]
    finder = CopyFinder(client, lambda shard: holders)
    finder.learn_nodes({"nodes": nodes})
    finder.parts = lambda job: [{"name": "output-7-0-0-0", "holders": ["m0", "m1"]}]
    finder.find_every_part({"name": "b0-0"}, without=[])
    (found,) = read(tmp_path)
    assert [each["status"] for each in found["answers"]] == [200, 404, 404]
    assert [each["machine"] for each in found["late_answers"] if each["digest"]] == ["m1", "m3"]
    assert found["end"] <= found["late_answers"][0]["end"]


def test_groups_are_counted_in_the_timeline_whatever_the_report_says(tmp_path):
    def objections(*times, absences=()):
        spans = [{"work": "cc", "start": start, "end": end, "attempts": 1} for start, end in times]
        report = {"groups": 1, "timeline": {"groups": [{"spans": [span]} for span in spans]}}
        events = [event("submit", key="b0", reply=None), event("night", key="b0", asked=1, report=report)]
        return breaches(groups.no_more_groups_than_were_asked_for, [*events, *absences], tmp_path)

    assert not objections((0, 2), (2, 4))
    assert objections((0, 2), (1, 4))
    assert not objections((0, 20), (10, 40), absences=away("m1", start=8, end=8.2))
    assert objections((10, 30), (20, 40), absences=away("m1", start=5, end=5.2))


def write_pack(file, run=300):
    # One blob: an output, of that run and lane 2, shard 4, piece 0, at offset 0, of 3 bytes, and a checksum.
    table = bytes([1, 1, run & 0x7F | 0x80, run >> 7, 2, 4, 0, 0, 3, 99])
    file.write_bytes(b"abc" + table + FOOTER.pack(len(table), 0, MAGIC))


def test_a_pack_is_read_by_its_table(tmp_path):
    write_pack(tmp_path / "pack")
    assert shards_in(tmp_path / "pack") == {("output-300-2", 4)}


@pytest.fixture
def disk(tmp_path):
    """The stock of a node's folder, which is empty."""
    (tmp_path / "n0" / "data").mkdir(parents=True)
    return Stock(SimpleNamespace(name="m1-n0", machine="m1", folder=tmp_path / "n0", record=Record(tmp_path)))


def test_a_copy_is_seen_though_its_folder_was_moved_away_before_the_next_look(disk, tmp_path):
    write_pack(tmp_path / "n0" / "data" / "1.pack")
    with disk.followed():
        (tmp_path / "n0").rename(tmp_path / "away")
        write_pack(tmp_path / "away" / "data" / "2.pack", run=301)
        disk.look()
    seen_on_disk = [look | {"start": 10, "end": 10} for look in read(tmp_path)]
    for blob in "output-300-2-4-0", "output-301-2-4-0":
        silence = search(answer("m0", 200), answer("m1", None)) | {"blob": blob}
        events = [CLUSTER, fault("rename_folders", "m1"), silence]
        assert not breaches(durability.done_means_on_two_machines, events + seen_on_disk, tmp_path)
        assert breaches(durability.done_means_on_two_machines, events, tmp_path)


def test_an_arrival_starts_when_its_pack_was_stored_but_after_the_last_look_without_it(disk, tmp_path):
    data = tmp_path / "n0" / "data"
    made_at = time.time()
    write_pack(data / "1.pack")
    stored_at = (data / "1.pack").stat().st_ctime
    disk.look()
    data.rename(tmp_path / "away")
    data.mkdir()
    missed_at = time.time()
    disk.look()
    (tmp_path / "away").rename(data)
    disk.look()
    came, went, returned = read(tmp_path)
    assert came["came"] == went["went"] == returned["came"] == {"output-300-2": [4]}
    assert stored_at <= came["start"] <= max(stored_at, made_at)
    assert returned["start"] >= missed_at


def test_a_copy_stays_while_any_pack_has_it(disk, tmp_path):
    data = tmp_path / "n0" / "data"
    write_pack(data / "1.pack")
    disk.look()
    write_pack(data / "2.pack")
    (data / "1.pack").unlink()
    disk.look()
    assert len(read(tmp_path)) == 1
