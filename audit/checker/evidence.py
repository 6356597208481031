"""Whether both copies of something that a job needed really were gone. Nothing else excuses a failure.

It is worked out from what the audit did to each process, and from what it found on each disk.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import accumulate, combinations, pairwise, product

from ..copies import shard_of
from ..testbed.cluster import FAILURE_TIMEOUT

Interval = tuple[float, float]

LEAVE_COPIES_IN_REACH = {
    *("kill_coordinator", "pause_coordinator", "lose_replies", "old_catalogue", "poison_catalogue"),
    *("kill_leader_during_load", "cut_leader_from_etcd", "cut_leader_from_nodes", "step_clock"),
    *("slow_link", "fill_disk", "make_disk_read_only", "hide_disk", "rename_folders"),
    *("step_clocks_and_leader", "fill_disk_and_kill_leader", "fill_disk_under_spilling_load"),
    *("fill_catalogue_disk", "fill_catalogue_disk_and_restart"),
    *("lose_catalogue", "lose_embedded_catalogue"),
}
"""Faults of a machine under which its nodes can still be read, for as long as they run."""
OF_ONE_NODE = {
    "kill_node",
    "crash_node",
    "pause_node",
    "crash_loop",
    "crash_loop_under_long_load",
    "die_while_drained",
}
"""The record says which node was away, and when."""
SPOIL_COPIES = {"rot", "mount_late"}
"""Faults of a machine under which its nodes are up, and cannot read what they have."""
SLACK_SECONDS = 1
"""How late the audit may see a pack, and the leader a return."""
REPAIR_SECONDS = 30
"""For how long the count of missing copies may stand still, or a new copy go unnamed."""


@dataclass
class Copy:
    """One shard of one object on one node's disk."""

    process: str
    machine: str
    stored_at: float
    """By the file system's own account. A disk without power is read only much later."""
    came: float
    """When the audit saw it."""
    went: float = math.inf
    is_destroyed: bool = False
    is_hidden: bool = False


class Evidence:
    def __init__(self, history):
        self.history = history
        self.excused: Counter = Counter()
        """How often each rule has been waived."""
        self._statuses = sorted(history.all("status"), key=lambda status: status["start"])
        self._status_starts = [status["start"] for status in self._statuses]
        self._copies: dict[str, dict[int, list[Copy]]] = defaultdict(lambda: defaultdict(list))
        for stock in history.all("stock"):
            self._note_stock(stock)
        self._racks = {
            name: rack for each in history.all("machines") for name, rack in each.get("racks", {}).items()
        }
        self._manifests = {manifest["job"]: manifest for manifest in history.all("manifest")}
        self._outages = defaultdict(list)
        """By the name of a node, or of a machine for all its nodes."""
        self._spoilt = defaultdict(list)
        """Those of a machine's outages in which it was not merely away."""
        self._restarts = defaultdict(list)
        """By the name of a node, when it was away together with all the others."""
        upsets = [fault for fault in history.all("fault") if fault["machines"]] + history.all("away")
        self._upsets = [time for upset in upsets for time in _span(upset)]
        """When anything began or ended that may set repair back."""
        self._note_absences([away for away in history.all("away") if away["role"] == "node"])
        for fault in history.faults:
            self._note_fault(fault)

    def result_was_gone(self, job: str, start: float, end: float, for_good: bool = False) -> bool:
        manifest = self._manifests.get(job)
        objects = [manifest["output"], manifest["ids"]] if manifest else []
        return self._excuses("results that could not be read", objects, start, end, for_good)

    def was_being_rebuilt_from(self, machine: str, job: str, whole_at: float, during: Interval) -> bool:
        """Whether one machine alone had a result in reach, through no fault of the cluster.

        Each part must be on its disk, and have had a copy in another rack, which the audit took away after
        `whole_at`, and which the leader has been replacing since. No earlier holder may still be in reach.
        """
        name = self._manifests.get(job, {}).get("output")
        start, end = during

        def gone_since(copy: Copy) -> float:
            times = self._gone(name, copy, (-math.inf, end), False)
            return min((time[0] for time in times if _meet(time, during)), default=math.inf)

        def explains(lost: Copy, others: list[Copy]) -> bool:
            went = gone_since(lost)
            # A copy that repair has made is named only once the node's whole task has ended.
            named_by = max(went - FAILURE_TIMEOUT, start - REPAIR_SECONDS)
            older = [copy for copy in others if copy.came < named_by and end < copy.went]
            return (
                self._rack(lost.machine) != self._rack(machine)
                and whole_at <= went + SLACK_SECONDS
                and went <= end - (0 if lost.is_destroyed and lost.went <= end else FAILURE_TIMEOUT)
                and all(gone_since(copy) <= end for copy in older)
                and self._was_being_replaced(lost.machine, went, start)
                and self._repair_gained_ground(went, start)
            )

        def is_explained(copies: list[Copy]) -> bool:
            own = [copy for copy in copies if copy.machine == machine]
            others = [copy for copy in copies if copy.machine != machine]
            has_it = any(copy.stored_at <= end and start <= copy.went for copy in own)
            return has_it and any(explains(lost, others) for lost in others)

        parts = self._copies.get(name, {}).values()
        was_so = bool(parts) and all(map(is_explained, parts))
        self.excused["results that were being rebuilt"] += was_so
        return was_so

    def all_nodes_were_away(self, start: float, end: float) -> bool:
        """Nothing is lost then, but a leader can name no holder."""
        return any(_meet(time, (start, end)) for times in self._restarts.values() for time in times)

    def snapshot_was_gone(self, graph: str, start: float, end: float, for_good: bool = False) -> bool:
        """One that no job was done on is known only by when it was stored."""
        graph_of = {each["ids"]: self.history.batch_of(job)["graph"] for job, each in self._manifests.items()}
        loads = [call for call in self.history.all("load") if call["graph"] == graph]

        def is_its(ids: str) -> bool:
            if ids in graph_of:
                return graph_of[ids] == graph
            came = min(copy.came for copies in self._copies[ids].values() for copy in copies)
            return any(load["start"] < came < load["end"] + SLACK_SECONDS for load in loads)

        snapshots = [name for name in self._copies if name.startswith("snapshot-") and name.endswith("-0")]
        objects = [ids.removesuffix("0") + part for ids in snapshots if is_its(ids) for part in "01"]
        return self._excuses("snapshots that could not be read", objects, start, end, for_good)

    def checkpoint_was_gone(self, job: dict, start: float, end: float) -> bool:
        """Clients are not told a checkpoint's name, so it is known by its superstep.

        That may be past the one that was last shown. A split job also loses ground with a piece's output.
        """
        superstep = job["checkpointed_superstep"]
        of_other_jobs = {manifest["output"] for manifest in self._manifests.values()}

        def may_be_its(name: str) -> bool:
            kind, _, number = name.split("-")
            is_split = job.get("pieces", 1) > 1
            if kind != "checkpoint":
                return is_split and kind == "output" and name not in of_other_jobs
            came = min(copy.came for copies in self._copies[name].values() for copy in copies)
            is_unseen = is_split or start < came < start + SLACK_SECONDS
            return int(number) == superstep or int(number) > superstep and is_unseen

        return self._excuses("checkpoints that were forgone", filter(may_be_its, self._copies), start, end)

    def on_disks(self, blob: str, start: float, end: float) -> set[str]:
        """The machines whose disks had that blob's shard at some moment of this time."""
        copies = self._of_blob(blob)
        return {copy.machine for copy in copies if copy.stored_at <= end and start <= copy.went}

    def was_on_node(self, blob: str, node: str, moment: float) -> bool:
        copies = self._of_blob(blob)
        return any(copy.process == node and copy.stored_at <= moment <= copy.went for copy in copies)

    def was_handed_over(self, blob: str, giver: str, taker: str, start: float, end: float) -> bool:
        """Whether one node's disk had it from the start until another's had it, which was by the end."""
        given = [copy for copy in self._of_blob(blob) if copy.process == giver and copy.stored_at <= start]
        moments = [min(copy.went, end) for copy in given if start <= copy.went]
        return any(self.was_on_node(blob, taker, moment) for moment in moments)

    def taken_away(self, blob: str, start: float, end: float) -> set[str]:
        """The machines that had it until the audit emptied or hid it, too lately for it to be rebuilt."""
        copies = [copy for copy in self._of_blob(blob) if copy.is_destroyed or copy.is_hidden]
        return {copy.machine for copy in copies if copy.went <= end and start <= self._whole_after(copy.went)}

    def no_coordinator_was_in_reach(self, start: float, end: float) -> bool:
        """Whether each was stopped, or kept from the clients, at some moment of this time."""
        absences = [away for away in self.history.all("away") if away["role"] == "coordinator"]
        struck = {away["machine"] for away in absences if _meet(_span(away, SLACK_SECONDS), (start, end))}
        for fault in self.history.faults:
            if fault["kind"] == "lose_replies" and _meet(_span(fault), (start, end)):
                struck.update(fault["machines"])
        heads = {machine for each in self.history.all("machines") for machine in each["heads"]}
        was_so = bool(heads) and struck >= heads
        self.excused["commands that found no coordinator"] += was_so
        return was_so

    def _was_being_replaced(self, machine: str, start: float, end: float) -> bool:
        """Whether copies were said to be missing whenever it was down, and their count kept falling."""
        looks = [it for it in self._statuses if start < it["start"] and it["end"] < end]
        counts = [(look["end"], look["under_replicated"]) for look in looks if machine in look["down"]]
        if not counts:
            return True
        falls = [time for (_, before), (time, count) in pairwise(counts) if count < before]
        steps = [counts[0][0], *falls, counts[-1][0]]
        return all(count for _, count in counts) and not _has_stood_still(steps)

    def _repair_gained_ground(self, start: float, end: float) -> bool:
        """Whether the count of missing copies kept reaching new lows since the last fault."""
        calm = max([start, *(time for time in self._upsets if time < end)])
        looks = [it for it in self._statuses if calm < it["start"] and it["end"] < end]
        looks = [look for look in looks if look["under_replicated"]]
        if not looks:
            return True
        # The count rises until the leader knows of the whole loss.
        counts = [look["under_replicated"] for look in looks]
        peak = counts.index(max(counts))
        lows = pairwise(accumulate(counts[peak:], min))
        gains = [look["end"] for look, (low, now) in zip(looks[peak + 1 :], lows, strict=True) if now < low]
        return not _has_stood_still([looks[0]["end"], *gains, looks[-1]["end"]])

    def _rack(self, machine: str) -> int | str:
        """A machine that has no label is a rack of its own."""
        return self._racks.get(machine, machine)

    def _of_blob(self, blob: str) -> list[Copy]:
        name, shard = shard_of(blob)
        return self._copies.get(name, {}).get(shard, [])

    def _excuses(self, what: str, objects, start: float, end: float, for_good: bool = False) -> bool:
        was_gone = any(self._was_gone(name, (start, end), for_good) for name in objects)
        self.excused[what] += was_gone
        return was_gone

    def _was_gone(self, name: str, during: Interval, for_good: bool) -> bool:
        """Whether the copies of one shard in two racks were out of reach at the same moment.

        `for_good` leaves out holders that are only away.
        """
        for copies in self._copies.get(name, {}).values():
            for one, other in combinations(copies, 2):
                if self._rack(one.machine) != self._rack(other.machine):
                    pairs = product(*(self._gone(name, copy, during, for_good) for copy in (one, other)))
                    if any(_meet(*pair) for pair in pairs):
                        return True
        return False

    def _gone(self, name: str, copy: Copy, during: Interval, for_good: bool) -> list[Interval]:
        held = (copy.came - SLACK_SECONDS, copy.went)
        outages = self._outages[copy.process] + self._outages[copy.machine]
        gone = [_meet(out, held) for out in (self._spoilt[copy.machine] if for_good else outages)]
        if copy.is_destroyed:
            # `under_replicated` does not count checkpoints, so nothing says when one has been rebuilt.
            is_checkpoint = name.startswith("checkpoint")
            gone.append((copy.went, math.inf if is_checkpoint else self._whole_after(copy.went)))
        return [part for interval in gone if interval and (part := _meet(interval, during))]

    def _note_stock(self, stock: dict):
        for name, shards in stock["came"].items():
            for shard in shards:
                copy = Copy(stock["process"], stock["machine"], stock["start"], stock["end"])
                self._copies[name][shard].append(copy)
        for name, shards in stock["went"].items():
            for shard in shards:
                copy = [copy for copy in self._copies[name][shard] if copy.process == stock["process"]][-1]
                copy.went = stock["end"]
                copy.is_destroyed = stock["is_destroyed"]
                copy.is_hidden = stock["is_hidden"]

    def _note_absences(self, absences: list[dict]):
        """A node that returns together with all the others has kept nobody waiting, and was never gone."""
        nodes = {node for each in self.history.all("machines") for node in each["nodes"]}
        for away in absences:
            lately = (away["end"] - SLACK_SECONDS, away["end"])
            with_it = {other["process"] for other in absences if _meet(_span(other), lately)}
            times = self._restarts if with_it >= nodes else self._outages
            times[away["process"]].append((away["start"], self._back_after(away["machine"], away["end"])))

    def _note_fault(self, fault: dict):
        """A fault of all machines is none of these. If it stops nodes, their absences are in the record."""
        machines = fault["machines"]
        if fault["kind"] in LEAVE_COPIES_IN_REACH | OF_ONE_NODE or len(machines) > 2:
            return
        for machine in machines:
            outage = (fault["start"], self._back_after(machine, fault["end"]))
            looks = [status for status in self._statuses if _meet(_span(status), outage)]
            # Of the ends of a link, only that which the leader has left out is gone.
            if len(machines) == 1 or any(machine in status["down"] for status in looks):
                self._outages[machine].append(outage)
            if fault["kind"] in SPOIL_COPIES:
                self._spoilt[machine].append(outage)

    def _back_after(self, machine: str, time: float) -> float:
        return self._first_status(time + SLACK_SECONDS, lambda status: machine not in status["down"])

    def _whole_after(self, time: float) -> float:
        return self._first_status(
            time + SLACK_SECONDS, lambda status: not status["down"] and not status["under_replicated"]
        )

    def _first_status(self, time: float, is_wanted) -> float:
        later = self._statuses[bisect_right(self._status_starts, time) :]
        return next((status["end"] for status in later if is_wanted(status)), math.inf)


def _has_stood_still(steps: list[float]) -> bool:
    return any(later - time > REPAIR_SECONDS for time, later in pairwise(steps))


def _span(event: dict, tail: float = 0) -> Interval:
    return event["start"], event["end"] + tail


def _meet(one: Interval, other: Interval) -> Interval | None:
    start = max(one[0], other[0])
    end = min(one[1], other[1])
    return (start, end) if start <= end else None
