"""Promises that the work goes on: nothing fails, crashes or waits for ever without a cause."""

from ..client import error_kind
from ..inputs import UNKNOWN_VERTEX
from .history import ENDED, History, jobs_in

COMMANDS = ["load", "submit", "result", "jobs", "graphs", "cancel", "rerun", "rm", "drain", "export"]
BAD_DISKS = {"fill_disk", "fill_disk_and_kill_leader", "rot", "make_disk_read_only"}
MOST_SETBACKS = 8
"""A node that keeps failing is left out after three. The rest is slack."""
NO_ROOM = "the catalogue's disk or etcd is too full"
FIRST_CONTACT = "cannot reach the cluster"
"""What a command says if no coordinator has answered it at all. It has then asked for nothing."""


def nothing_fails_without_cause(history: History):
    yield from _failed_jobs(history)
    yield from _failed_commands(history)


def _failed_jobs(history: History):
    for name, sightings in history.sightings.items():
        ended = next((seen for seen in sightings if seen.job["state"] in ENDED), None)
        if not ended:
            continue
        state = ended.job["state"]
        error = ended.job["error"]
        has_unknown_source = history.asked[name].get("sources") == [UNKNOWN_VERTEX]
        if state == "cancelled" and ended.end < history.first("cancel", name):
            yield f"{name} was cancelled unasked"
        if state == "done" and has_unknown_source:
            yield f"{name} has an unknown source, and is done"
        is_explained = (
            has_unknown_source and str(UNKNOWN_VERTEX) in str(error) or _uses_a_failed_job(history, name)
        )
        if state == "failed" and not is_explained:
            before = [seen.start for seen in sightings if seen.end < ended.start]
            start = max(before, default=history.batch_of(name)["start"])
            if "lost" not in str(error) or not _input_was_gone(
                history, name, start, ended.end, for_good=True
            ):
                yield f"{name} failed at {ended.end:.3f}: {error}"


def _input_was_gone(history: History, name: str, start: float, end: float, for_good: bool = False) -> bool:
    evidence = history.evidence
    return evidence.snapshot_was_gone(history.batch_of(name)["graph"], start, end, for_good) or any(
        evidence.result_was_gone(used, start, end, for_good) for used in history.used_by(name).values()
    )


def _uses_a_failed_job(history: History, name: str) -> bool:
    """That job's failure is judged in its own right."""
    used = history.used_by(name).values()
    return any(seen.job["state"] == "failed" for job in used for seen in history.sightings.get(job, []))


def a_job_waits_for_those_it_uses(history: History):
    for call in history.all("submit", "jobs"):
        states = {job["name"]: job["state"] for job in jobs_in(call)}
        for name in [name for name, state in states.items() if state in ("running", "done")]:
            for used in history.used_by(name).values():
                if states.get(used, "done") != "done":
                    yield f"{name} is {states[name]}, though it uses {used}, which is {states[used]}"


def _failed_commands(history: History):
    """The client repeats a command that was `unavailable`, so that the run goes on. Each try is judged."""
    for call in history.all(*COMMANDS, "asked status"):
        kind = error_kind(call["reply"])
        if not kind:
            continue
        message = call["reply"]["error"]["message"]
        if message.startswith(FIRST_CONTACT):
            if history.evidence.no_coordinator_was_in_reach(call["start"], call["end"]):
                continue
        elif call.get("dead") and kind in ("conflict", "refused"):
            continue  # A dead node cannot be drained while copies are missing.
        elif call.get("in_use") and kind == "conflict":
            continue  # A result cannot be removed while a job that uses it has not ended.
        elif kind == "conflict" and call["event"] == "export" and _has_a_failed_job(history, call["key"]):
            continue  # The other jobs are exported, and the command fails.
        elif message.startswith(NO_ROOM) and _is_new_work_on_a_full_catalogue(history, call):
            continue
        elif kind in ("lost", "unavailable") and _subject_was_gone(history, call):
            continue
        yield f"{call['event']} {' '.join(call['arguments'])}: {kind} at {call['end']:.3f}: {message}"


def _is_new_work_on_a_full_catalogue(history: History, call: dict) -> bool:
    """Only that may be refused, and only until a batch has been accepted again."""
    is_new = call["event"] in ("load", "rerun", "submit")
    if call["event"] == "submit":
        sent = history.batches[call["key"]]["jobs"][0]["name"]
        is_new = not any(seen.end < call["start"] for seen in history.sightings.get(sent, []))
    times = history.all("catalogue full")
    return is_new and any(full["start"] <= call["end"] and call["start"] <= full["end"] for full in times)


def _subject_was_gone(history: History, call: dict) -> bool:
    when = (call["start"], call["end"])
    if call["event"] == "result":
        return history.evidence.result_was_gone(call["job"], *when)
    if call["event"] == "rerun":
        return _input_was_gone(history, call["job"], *when)
    if call["event"] not in ("submit", "export"):
        return False
    names = [job["name"] for job in history.batches[call["key"]]["jobs"]]
    return any(history.evidence.result_was_gone(name, *when) for name in names) or any(
        _input_was_gone(history, name, *when) for name in names
    )


def _has_a_failed_job(history: History, key: str) -> bool:
    names = [job["name"] for job in history.batches[key]["jobs"]]
    return any(seen.job["state"] == "failed" for name in names for seen in history.sightings.get(name, []))


def no_process_panics_or_exits_unasked(history: History):
    for panic in history.all("panic"):
        yield f"{panic['process']} {panic['said']}"
    for exit in history.all("exit"):
        if exit["role"] != "etcd" and not _stopped_as_documented(history, exit):
            yield f"{exit['process']} exited with {exit['code']} at {exit['end']:.3f}: {exit['said'][-200:]}"


def _stopped_as_documented(history: History, exit: dict) -> bool:
    """A node may stop on a bad disk, and a coordinator on an old catalogue: with status 1, not by a crash."""
    if exit["code"] != 1:
        return False
    faults = history.faults_between(exit["start"] - 1, exit["end"])
    if exit["role"] == "node":
        return any(fault["kind"] in BAD_DISKS and exit["machine"] in fault["machines"] for fault in faults)
    put_back = any(fault["kind"] == "old_catalogue" and exit["start"] < fault["end"] + 1 for fault in faults)
    return put_back and "the catalogue has gone back" in exit["said"]


def one_machine_sets_a_load_back_only_a_few_times(history: History):
    """A load that starts again at every failure may still end by luck, so its end proves too little."""
    for load in history.all("load set back"):
        if load["count"] > MOST_SETBACKS:
            yield f"the load of {load['graph']} lost ground {load['count']} times"


def kept_results_depose_no_leader(history: History):
    for starved in history.all("starved"):
        looks = [each for each in history.all("status") if starved["start"] < each["end"] < starved["end"]]
        before, *later = starved["leaders"] + [leader for look in looks for leader in look["leader"]]
        if others := sorted(set(later) - {before}):
            host = history.host_between(starved["start"], starved["end"])
            yield f"{before} led over many results when nodes died, and {others} took over; {host}"


def a_job_that_waits_says_why(history: History):
    for name, sightings in history.sightings.items():
        if any(seen.job["state"] == "queued" and not seen.job.get("waiting") for seen in sightings):
            yield f"{name} was queued, with no reason shown"


def nothing_is_stuck(history: History):
    yield from (event["why"] for event in history.all("gave up"))
    listings = [call for call in history.all("jobs") if call.get("final") and call["exit"] == 0]
    if not listings:
        yield "the record has no end"
    for job in (job for listing in listings for job in jobs_in(listing)):
        if job["state"] not in ENDED or job["state"] == "done" and job["error"]:
            yield f"{job['name']} is {job['state']} in the end: {job['error']}"
