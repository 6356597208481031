"""Promises that hold against hostile users and strangers, and the limits that nobody may break."""

from itertools import pairwise

from .history import ENDED, History

COORDINATOR_BYTES = 2**30
"""A coordinator has no `--memory`. The honest users' whole workload takes a small part of this."""
AFTERMATH_SECONDS = 8
"""How long after a machine's fault a timeout that began during it can still expire."""
TURN_SECONDS = 30 + 30 + 30
"""A guest's patience, one turn of the attacker's endless work, and time to save and to build a layout."""


def nobody_touches_what_is_not_theirs(history: History):
    for trespass in history.all("trespass"):
        if trespass["status"] is not None and trespass["status"] < 400:
            yield f"{trespass['what']} was answered with {trespass['status']}"


def nobody_passes_their_quota(history: History):
    for look in history.all("held"):
        if look["held"] > look["limit"]:
            yield f"{look['user']} held {look['held']} of {look['quota']}, with a quota of {look['limit']}"


def no_job_waits_for_those_that_share_its_pass(history: History):
    for look in history.all("companions"):
        job = look["job"]
        if job["state"] not in ENDED:
            yield f"{job['name']} is {job['state']} at superstep {job['superstep']}, beside an endless job"


def everybody_gets_a_turn(history: History):
    """A user with nothing running, and an export, beside whatever others run. No machine fails meanwhile."""
    for turn in history.all("turn"):
        if turn["waited"] > TURN_SECONDS:
            host = history.host_between(turn["end"] - turn["waited"], turn["end"])
            yield f"{turn['what']} waited for {turn['waited']:.0f} s; {host}"


def an_attack_deposes_no_leader_and_evicts_no_node(history: History):
    """Judged whenever no machine's fault could be the cause."""
    for before, after in pairwise(history.all("status")):
        evicted = sorted(set(after["down"]) - set(before["down"]))
        if not evicted and before["leader"] == after["leader"]:
            continue
        start = before["start"] - AFTERMATH_SECONDS
        end = after["end"]
        attacks = [each["kind"] for each in history.attacks if each["start"] <= end and start <= each["end"]]
        changing = any(each["start"] <= end and start <= each["end"] for each in history.changes)
        if attacks and not changing and not history.faults_between(start, end):
            harm = f"{evicted} went down" if evicted else f"{after['leader']} took over"
            yield f"{harm} at {end:.3f}, during {attacks}; {history.host_between(start, end)}"


def the_operator_can_stop_a_load(history: History):
    for load in history.all("load begun"):
        if load["hidden"]:
            yield f"the load of {load['graph']} runs, and is not listed"
    for stop in history.all("load stopped"):
        if stop["goes_on"]:
            yield f"the load of {stop['graph']} was cancelled, and goes on"


def memory_stays_within_its_limit(history: History):
    highest: dict = {}
    for peak in history.all("peak"):
        limit = {"node": peak["limit"], "coordinator": COORDINATOR_BYTES}.get(peak["role"])
        if limit and peak["bytes"] > max(limit, highest.get(peak["process"], {"bytes": 0})["bytes"]):
            highest[peak["process"]] = peak | {"limit": limit}
    for process, peak in highest.items():
        during = [
            fault["kind"] for fault in history.faults if fault["start"] <= peak["end"] <= fault["end"] + 1
        ]
        size = f"{peak['bytes'] / 2**20:.1f} MiB of {peak['limit'] >> 20}"
        yield f"{process} reached {size} at {peak['end']:.3f}, during {during or 'no fault'}"


def data_folders_are_private(history: History):
    for folder in history.all("folder"):
        if folder["mode"] & 0o077:
            yield f"the folder of {folder['process']} has the mode {folder['mode']:o}"
