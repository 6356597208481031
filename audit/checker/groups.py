"""Promises about where work runs: in which groups, and on which machines not at all."""

from itertools import pairwise

from .history import History

VERDICT_SECONDS = 10
"""How long after a machine's fault the measurements that were taken during it can still convict it."""


def no_more_groups_than_were_asked_for(history: History):
    for night in history.all("night"):
        if night["report"] and night.get("asked") and night["report"]["groups"] > night["asked"]:
            yield f"a night asked for {night['asked']} groups, and ran in {night['report']['groups']}"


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
