"""Promises about where work runs: in which groups, and on which machines not at all."""

from itertools import pairwise

from .history import History

VERDICT_SECONDS = 10
"""How long after a machine's fault the measurements that were taken during it can still convict it."""
EVICTION_SECONDS = 4
"""How long the leader works around a silent machine before it evicts it."""


def no_more_groups_than_were_asked_for(history: History):
    """The report's own figure never passes the leader's plan, so the groups are counted in its timeline."""
    for night in history.all("night"):
        if night["report"] and night.get("asked"):
            groups = max(night["report"]["groups"], groups_at_once(history, night))
            if groups > night["asked"]:
                yield f"the night {night['key']} asked for {night['asked']} groups, and ran in {groups}"


def groups_at_once(history: History, night: dict) -> int:
    """The most groups in which passes ran at one moment, of those that began on the same nodes.

    A pass that began before a machine left or returned ends in its old group, beside the new ones.
    """
    passes = [
        (number, span["start"], span["end"])
        for number, group in enumerate(night["report"]["timeline"]["groups"])
        for span in group["spans"]
        if span["work"] not in ("layout", "sum") and span["attempts"] == 1
    ]
    if not passes:
        return 0
    # The timeline counts from the submission, which the leader took at some moment of the first call.
    submission = next(call for call in history.all("submit") if call["key"] == night["key"])
    changes = _changes_of_nodes(history)

    def is_steady(start: float, end: float) -> bool:
        earliest = submission["start"] + start
        latest = submission["end"] + end
        return not any(began <= latest and earliest <= ended for began, ended in changes)

    def count(moment: float, only_steady: bool) -> int:
        running = [(number, start) for number, start, end in passes if start <= moment < end]
        return len({number for number, start in running if not only_steady or is_steady(start, moment)})

    groups = max(count(start, only_steady=True) for _, start, _ in passes)
    in_all = max(count(start, only_steady=False) for _, start, _ in passes)
    history.evidence.excused["nights with more groups as nodes changed"] += groups <= night["asked"] < in_all
    return groups


def _changes_of_nodes(history: History) -> list[tuple[float, float]]:
    """When the nodes that take work may have changed, or the leader worked around a silent one."""
    fields = ("down", "slow", "left_out", "leader", "epoch")
    seen = [
        (before["start"], after["end"])
        for before, after in pairwise(history.all("status"))
        if any(before.get(field) != after.get(field) for field in fields)
    ]
    faults = [fault for fault in history.faults + history.changes if fault["machines"]]
    # A fault may stop nodes many times, each too briefly for any `status`. A backup stops them too.
    faults += [away for away in history.all("away") if away["role"] == "node"]
    struck = [(fault["start"], min(fault["end"], fault["start"] + EVICTION_SECONDS)) for fault in faults]
    return seen + struck + [(fault["end"], fault["end"] + 1) for fault in faults]


def a_lost_machine_interrupts_only_its_own_group(history: History):
    for loss in history.all("group lost"):
        if others := sorted(set(loss["interrupted"]) & set(loss["elsewhere"])):
            host = history.host_between(loss["start"], loss["end"])
            yield f"{others} ran in other groups than the machine that was lost, and were interrupted; {host}"


def a_slow_machine_stays_up(history: History):
    """Judged from when it slows down until it is named, during which nothing else strikes."""
    for found in history.all("found slow"):
        for status in history.all("status"):
            if found["start"] < status["start"] < found["end"] and found["machine"] in status["down"]:
                host = history.host_between(found["start"], found["end"])
                yield f"{found['machine']} was slow at {found['start']:.3f}, and shown as down; {host}"


def no_sound_machine_is_called_slow(history: History):
    for before, after in pairwise(history.all("status")):
        for machine in after.get("slow", {}).keys() - before.get("slow", {}).keys():
            start = before["start"] - VERDICT_SECONDS
            if not any(
                machine in fault["machines"] and fault["start"] <= after["end"] and start <= fault["end"]
                for fault in history.faults
            ):
                host = history.host_between(start, after["end"])
                yield f"{machine} was sound at {after['end']:.3f}, but: {after['slow'][machine]}; {host}"
