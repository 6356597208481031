"""Promises about what lasts: outputs, checkpoints, and whatever a coordinator has told a client."""

import math
from collections import defaultdict
from itertools import pairwise

from ..client import error_kind
from .history import ENDED, History, Sighting, jobs_in


def done_means_on_two_machines(history: History):
    evidence = history.evidence
    for name, sightings in history.sightings.items():
        done = [seen for seen in sightings if seen.job["state"] == "done"]
        for seen in [seen for seen in done if len(set(seen.job["stored_on"])) < 2]:
            when = (seen.start, seen.end)
            named = seen.job["stored_on"]
            had_two = any(it.start < seen.start and len(set(it.job["stored_on"])) >= 2 for it in done)
            whole_at = -math.inf if had_two else seen.job["ended_at"] / 1000
            if not (
                evidence.all_nodes_were_away(*when)
                or evidence.result_was_gone(name, *when)
                or any(evidence.was_being_rebuilt_from(it, name, whole_at, when) for it in named)
            ):
                faults = [[fault["kind"], *fault["machines"]] for fault in history.faults_between(*when)]
                yield f"{name} is done, and stored on {named} at {seen.end:.3f}, during {faults}"
    for search in history.all("copies"):
        holders = _holders(history, search)
        if search["answers"] and len(holders) < 2:
            yield f"{search['job']} is done, but only {holders or 'nobody'} had {search['blob']}"
        answers = search["answers"] + search.get("late_answers", [])
        if len({answer["digest"] for answer in answers} - {None}) > 1:
            yield f"the copies of {search['blob']} differ"


def _holders(history: History, search: dict) -> set[str]:
    """A machine that does not hand a copy over counts only if the audit has seen that copy on its disk."""
    answers = search["answers"]
    served = {answer["machine"] for answer in answers if answer["digest"]}
    silent = [answer for answer in answers if answer["status"] not in (200, 404)]
    if len(served) >= 2:
        return served
    if not history.all("machines"):
        # The disks of somebody else's cluster cannot be read, so the leader's word must do.
        return served | {answer["machine"] for answer in silent if answer["is_named"]}
    faults = history.faults_between(search["start"], search["end"])
    rotten = {machine for fault in faults if fault["kind"] == "rot" for machine in fault["machines"]}
    unable = {answer["machine"] for answer in silent} | rotten
    when = (search["blob"], search["start"], search["end"])
    holders = served | (unable & history.evidence.on_disks(*when)) | history.evidence.taken_away(*when)
    late = [answer for answer in search.get("late_answers", []) if answer["digest"]]
    return holders | {answer["machine"] for answer in late if _was_missed(history, search, answer, holders)}


def _was_missed(history: History, search: dict, late: dict, holders: set[str]) -> bool:
    """Whether a copy that was handed over only after the search had been on some disk all through it.

    If its node had denied it, it must have come from one that was asked later, and counts for no other.
    """
    evidence = history.evidence
    blob = search["blob"]
    asked = [answer["node"] for answer in search["answers"]]
    if late["node"] in asked:
        givers = search["answers"][asked.index(late["node"]) + 1 :]
    elif evidence.was_on_node(blob, late["node"], search["start"]):
        return True
    else:
        givers = search["answers"]
    return any(
        evidence.was_handed_over(blob, giver["node"], late["node"], search["start"], giver["end"])
        for giver in givers
        if giver["machine"] not in holders
    )


def no_job_is_done_before_its_snapshot_is_loaded(history: History):
    """Nor does a checkpoint count. The rules on copies then apply to the snapshot's keys and columns."""
    for look in history.all("early"):
        if not look["is_loaded"]:
            yield from (f"{name} was done before its snapshot was listed" for name in look["done"])
            yield from (f"{name} had a checkpoint before its snapshot was listed" for name in look["saved"])


def what_is_acknowledged_survives_a_power_loss(history: History):
    for search in history.all("survivors"):
        if len(search["holders"]) < 2:
            yield f"{search['job']} was done, but a power loss left {search['blob']} on {search['holders']}"
    for job in history.all("resumed"):
        if job["checkpoint"] and min(job["restarts"], default=job["checkpoint"]) < job["checkpoint"]:
            yield f"{job['job']} was saved at {job['checkpoint']}, but resumed from {job['restarts']}"


def acknowledged_output_is_never_lost_or_changed(history: History):
    digests: dict = {}
    for download in history.downloads:
        if download.call["end"] < history.overwhelmed_at:
            if digests.setdefault(download.job, download.digest) != download.digest:
                yield f"{download.job} changed between two downloads"
    for call in history.all("submit"):
        for job in jobs_in(call) if "files" in call else []:
            if job["state"] == "done" and f"{job['name']}/result.parquet" not in call["files"]:
                if not history.evidence.result_was_gone(job["name"], call["start"], call["end"]):
                    yield f"{job['name']} is done, but was not downloaded: {call['said']}"
    for name, sightings in history.sightings.items():
        for seen in sightings:
            if seen.job["state"] == "done" and seen.job["error"]:
                if not history.evidence.result_was_gone(name, seen.start, seen.end):
                    yield f"{name} is done at {seen.end:.3f}, but: {seen.job['error']}"


def a_job_that_has_ended_stays_so(history: History):
    for name, sightings in history.sightings.items():
        # A rerun undoes a failure or a cancellation. Only a loss beyond the bounds lets it undo `done`.
        rerun = history.first("rerun", name)
        final = {"done"} if rerun < history.overwhelmed_at else ENDED
        sightings = [seen for seen in sightings if seen.end < max(rerun, history.overwhelmed_at)]
        if ended := next((seen for seen in sightings if seen.job["state"] in final), None):
            for seen in sightings:
                differs = any(seen.job[field] != ended.job[field] for field in ("state", "rows"))
                if differs and (seen.start > ended.end or seen.job["state"] in final):
                    yield f"{name} was {ended.job['state']}, then {seen.job['state']} at {seen.end:.3f}"


def what_was_accepted_stays_until_removed(history: History):
    for watch in history.all("watch"):
        for name in watch["gone"]:
            if watch["end"] < history.first("rm", history.batch_of(name)["key"]):
                yield f"{name} vanished at {watch['end']:.3f}"
    removed = {call.get("key") or call["graph"] for call in history.all("rm") if call["exit"] == 0}
    for listing in [call for call in history.all("jobs") if call.get("final") and call["exit"] == 0]:
        listed = {job["name"] for job in listing["reply"]}
        for name, sightings in history.sightings.items():
            key = history.batch_of(name)["key"]
            if name in listed and key in removed:
                yield f"{name} was removed, and is back"
            if name not in listed and listing["start"] > sightings[0].end:
                if listing["end"] < history.first("rm", key):
                    yield f"{name} was accepted, and is gone"
    for listing in [call for call in history.all("graphs") if call.get("final") and call["exit"] == 0]:
        listed = {graph["name"] for graph in listing["reply"] if not graph["lost"]}
        for graph in {call["graph"] for call in history.all("load") if call["exit"] == 0}:
            if graph not in listed and listing["end"] < history.first("rm", graph):
                yield f"the snapshot {graph} was loaded, and is gone"
    for restart in history.all("read back"):
        if missing := set(restart["accepted"]) - set(restart["listed"]):
            yield f"the hostile jobs {sorted(missing)} were accepted, and are gone after a restart"


def a_repeated_submission_runs_once(history: History):
    names = defaultdict(set)
    for name, sightings in history.sightings.items():
        if len(ids := {seen.job["id"] for seen in sightings}) > 1:
            yield f"{name} became the jobs {sorted(ids)}"
        for id in ids:
            names[id].add(name)
    yield from (f"job {id} was each of {sorted(named)}" for id, named in names.items() if len(named) > 1)
    for call in history.all("submit", "post"):
        sent = [job["name"] for job in history.batches[call["key"]]["jobs"]]
        if jobs_in(call) and [job["name"] for job in jobs_in(call)] != sent:
            yield f"{call['key']} was accepted as other jobs than were sent"
    for call in history.all("misused key"):
        if call["status"] != 409:
            yield f"the key {call['key']} was used again for other jobs, and the answer was {call['status']}"


def jobs_resume_from_their_last_checkpoint(history: History):
    """A rerun starts afresh, so what came before it and what came after it are judged apart."""
    reruns = defaultdict(list)
    for call in history.all("rerun"):
        reruns[call["job"]].append(call)
    for name, sightings in history.sightings.items():
        starts = [-math.inf, *(call["end"] for call in reruns[name])]
        ends = [*(call["start"] for call in reruns[name]), math.inf]
        for start, end in zip(starts, ends, strict=True):
            if run := [seen for seen in sightings if start < seen.start and seen.end < end]:
                yield from _forgone_checkpoints(history, name, run)


def _forgone_checkpoints(history: History, name: str, sightings: list[Sighting]):
    was_gone = history.evidence.checkpoint_was_gone
    last = max(sightings, key=lambda seen: len(seen.job["resumed_from"])).job["resumed_from"]
    # Only the latest checkpoint before a restart still exists, so only its copies can excuse anything.
    latest = {}
    for seen in sightings:
        restarts = len(seen.job["resumed_from"])
        checkpoint = seen.job["checkpointed_superstep"]
        if checkpoint and restarts < len(last) and last[restarts] < checkpoint:
            latest[restarts] = seen
    for restarts, seen in latest.items():
        resumed = next(later for later in sightings if len(later.job["resumed_from"]) > restarts)
        if not was_gone(seen.job, seen.start, resumed.end):
            had = seen.job["checkpointed_superstep"]
            yield f"{name} had a checkpoint at {had}, and resumed from {last[restarts]} at {resumed.end:.3f}"
    waiting = [seen for seen in sightings if seen.job["state"] not in ENDED]
    for seen, later in pairwise(waiting):
        had = seen.job["checkpointed_superstep"] or 0
        has = later.job["checkpointed_superstep"] or 0
        if has < had and seen.end < later.start and not was_gone(seen.job, seen.start, later.end):
            yield f"{name} had a checkpoint at {had}, and then at {has} at {later.end:.3f}"


def a_loss_beyond_the_bounds_is_admitted_and_mended(history: History):
    for call in history.all("result"):
        # An `unavailable` is judged like any other command's, and the command was then repeated.
        outcome = error_kind(call["reply"]) or "found"
        if call.get("expect", outcome) != outcome and outcome != "unavailable":
            yield f"{call['job']} should be {call['expect']}, and is {outcome}"
