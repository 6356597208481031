"""The checker. Each function is one promise of docs/promises.md, and yields the record's breaches of it."""

import json
import os
import subprocess
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path

from .client import error_kind
from .history import LOSE_DATA, History, jobs_in
from .inputs import UNKNOWN_VERTEX

ENDED = {"done", "failed", "cancelled"}
COMMANDS = ["load", "submit", "result", "jobs", "graphs", "cancel", "rerun", "rm", "drain"]

RESULT_FILES = ["_SUCCESS", "result.parquet"]


def answers_are_right_and_whole(history: History):
    distinct = defaultdict(dict)
    for download in history.downloads:
        if download.job not in history.asked:
            yield f"a download left a stray file, {download.job}"
            continue
        dataset = history.dataset_of[history.batch_of(download.job)["graph"]]
        question = json.dumps(history.asked[download.job] | {"name": None, "user": None}, sort_keys=True)
        distinct[dataset].setdefault((question, download.digest), download)
    cores = len(os.sched_getaffinity(0))
    for dataset, downloads in distinct.items():
        shares = filter(None, (list(downloads.values())[core::cores] for core in range(cores)))
        with ThreadPoolExecutor(cores) as pool:
            for errors in pool.map(partial(verify, history, dataset), shares):
                yield from errors


def verify(history: History, dataset: str, downloads: list) -> list[str]:
    with tempfile.TemporaryDirectory() as temporary, open(Path(temporary, "jobs.jsonl"), "w") as jobs:
        for number, download in enumerate(downloads):
            name = f"{download.job}-{number}"
            print(json.dumps(history.asked[download.job] | {"name": name}), file=jobs, flush=True)
            Path(temporary, name).mkdir()
            Path(temporary, name, "result.parquet").symlink_to(history.folder / "results" / download.digest)
        flags = history.all("datasets")[0]["flags"][dataset]
        argv = [history.binary, "verify", jobs.name, "--results", temporary, *flags, "--json"]
        verdicts = json.loads(subprocess.run(argv, capture_output=True).stdout)
    assert not error_kind(verdicts) and len(verdicts) == len(downloads), verdicts
    return [f"{verdict['name']}: {verdict['error']}" for verdict in verdicts if verdict["error"]]


def downloads_are_whole_or_absent(history: History):
    for call in history.all("result"):
        if sorted(call["files"]) != (RESULT_FILES if call["exit"] == 0 else []):
            yield f"result of {call['job']} exited with {call['exit']} and left {list(call['files'])}"
    for call in history.all("submit"):
        if "files" in call and (jobs := jobs_in(call)):
            if any(job["state"] not in ENDED for job in jobs):
                yield f"the wait for {call['key']} returned before its jobs had ended"
            whole = {f"{job['name']}/{file}" for job in jobs for file in RESULT_FILES} == call["files"].keys()
            if (call["exit"] == 0) != (whole and all(job["state"] == "done" for job in jobs)):
                yield f"submit of {call['key']} exited with {call['exit']}: {call['said']}"


def done_means_on_two_machines(history: History):
    for name, sightings in history.sightings.items():
        for seen in sightings:
            if seen.job["state"] == "done" and len(set(seen.job["stored_on"])) < 2:
                if not history.beyond_bounds(seen.start, seen.end):
                    yield f"{name} is done, and stored on {seen.job['stored_on']}"
    for search in history.all("copies"):
        faults = history.faults_between(history.batch_of(search["job"])["start"], search["end"])
        emptied = {name for fault in faults if fault["kind"] in LOSE_DATA for name in fault["machines"]}
        may_hold = {answer["machine"] for answer in search["answers"] if answer["status"] != 404}
        if search["answers"] and len(may_hold | emptied) < 2:
            yield f"{search['job']} is done, but only {may_hold or 'nobody'} can have {search['blob']}"
        if len({answer["digest"] for answer in search["answers"]} - {None}) > 1:
            yield f"the copies of {search['blob']} differ"


def acknowledged_output_is_never_lost_or_changed(history: History):
    digests = {}
    for download in history.downloads:
        if download.call["end"] < history.overwhelmed_at:
            if digests.setdefault(download.job, download.digest) != download.digest:
                yield f"{download.job} changed between two downloads"
    for call in history.all("submit"):
        if "files" in call and not history.beyond_bounds(call["start"], call["end"]):
            for job in jobs_in(call):
                if job["state"] == "done" and f"{job['name']}/result.parquet" not in call["files"]:
                    yield f"{job['name']} is done, but was not downloaded: {call['said']}"
    for name, sightings in history.sightings.items():
        for seen in sightings:
            if seen.job["state"] == "done" and seen.job["error"]:
                if not history.beyond_bounds(seen.start, seen.end):
                    yield f"{name} is done, but: {seen.job['error']}"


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
        if call["status"] not in (409, 503, None):
            yield f"the key {call['key']} was used again for other jobs, and the answer was {call['status']}"


def jobs_resume_from_their_last_checkpoint(history: History):
    for name, sightings in history.sightings.items():
        if history.first("rerun", name) < sightings[-1].end:
            continue
        last = max(sightings, key=lambda seen: len(seen.job["resumed_from"])).job["resumed_from"]
        for seen in sightings:
            so_far, checkpoint = seen.job["resumed_from"], seen.job["checkpointed_superstep"]
            if checkpoint and len(so_far) < len(last) and last[len(so_far)] < checkpoint:
                resumed = next(later for later in sightings if len(later.job["resumed_from"]) > len(so_far))
                if not history.beyond_bounds(seen.start, resumed.end):
                    yield f"{name} had a checkpoint at {checkpoint}, and resumed from {last[len(so_far)]}"
        waiting = [seen for seen in sightings if seen.job["state"] not in ENDED]
        for seen, later in pairwise(waiting):
            had, has = (each.job["checkpointed_superstep"] or 0 for each in (seen, later))
            if has < had and seen.end < later.start and not history.beyond_bounds(seen.start, later.end):
                yield f"{name} had a checkpoint at {had}, and then at {has}"


def a_load_is_whole(history: History):
    counts = {}
    for call in history.all("load"):
        if call["exit"] == 0:
            count = [call["reply"][field] for field in ("vertices", "edges", "repeated_edges", "self_loops")]
            if counts.setdefault(history.dataset_of[call["graph"]], count) != count:
                yield f"{call['graph']} has {count}, unlike the first load of the same input"


def nothing_fails_without_cause(history: History):
    for name, sightings in history.sightings.items():
        bad = history.asked[name].get("sources") == [UNKNOWN_VERTEX]
        ended = next((seen for seen in sightings if seen.job["state"] in ENDED), None)
        state, error = (ended.job["state"], ended.job["error"]) if ended else (None, None)
        if state == "cancelled" and ended.end < history.first("cancel", name):
            yield f"{name} was cancelled unasked"
        if state == "done" and bad:
            yield f"{name} has an unknown source, and is done"
        if state == "failed" and not (bad and str(UNKNOWN_VERTEX) in error):
            refused = error and "crash" not in error
            if not (refused and history.beyond_bounds(history.batch_of(name)["start"], ended.end)):
                yield f"{name} failed: {error}"
    in_doubt = set()
    for call in history.all(*COMMANDS):
        kind, command = error_kind(call["reply"]), (call["event"], *call["arguments"])
        if kind in ("unavailable", "not_leader"):
            in_doubt.add(command)
        elif (
            kind in ("conflict", "not_found")
            and command in in_doubt
            and command[0] in ("load", "rerun", "rm", "drain")
        ):
            continue  # The command that gave up had worked.
        elif call.get("dead") and kind in ("conflict", "refused"):
            continue  # A dead node cannot be drained while copies are missing.
        elif kind and not (kind in ("lost", "refused") and history.beyond_bounds(call["start"], call["end"])):
            yield f"{' '.join(command)}: {kind}: {call['reply']['error']['message']}"
    for exit in history.all("exit"):
        faults = history.faults_between(exit["start"] - 1, exit["end"])
        bad_disk = any(f["kind"] in ("fill_disk", "rot") and exit["machine"] in f["machines"] for f in faults)
        old_catalogue = exit["process"].endswith("-c") and any(
            fault["kind"] == "old_catalogue" and exit["start"] < fault["end"] + 1 for fault in faults
        )
        if not bad_disk and not old_catalogue and not exit["process"].endswith("etcd"):
            yield f"{exit['process']} exited with {exit['code']} at {exit['end']:.3f}"


def a_loss_beyond_the_bounds_is_admitted_and_mended(history: History):
    for call in history.all("result"):
        outcome = error_kind(call["reply"]) or "found"
        if call.get("expect", outcome) != outcome and outcome != "unavailable":
            yield f"{call['job']} should be {call['expect']}, and is {outcome}"


def nothing_is_stuck(history: History):
    yield from (event["why"] for event in history.all("gave up"))
    listings = [call for call in history.all("jobs") if call.get("final") and call["exit"] == 0]
    if not listings:
        yield "the record has no end"
    for job in (job for listing in listings for job in listing["reply"]):
        if job["state"] not in ENDED or job["state"] == "done" and job["error"]:
            yield f"{job['name']} is {job['state']} in the end: {job['error']}"


PROMISES = [
    answers_are_right_and_whole,
    downloads_are_whole_or_absent,
    done_means_on_two_machines,
    acknowledged_output_is_never_lost_or_changed,
    a_job_that_has_ended_stays_so,
    what_was_accepted_stays_until_removed,
    a_repeated_submission_runs_once,
    jobs_resume_from_their_last_checkpoint,
    a_load_is_whole,
    nothing_fails_without_cause,
    a_loss_beyond_the_bounds_is_admitted_and_mended,
    nothing_is_stuck,
]


def coverage(history: History) -> dict:
    """How much the record put to the test. A clean record of an idle cluster would prove nothing."""
    faults, last = history.faults, [sightings[-1].job for sightings in history.sightings.values()]

    def during(calls: list[dict]) -> int:
        return sum(any(call["start"] < fault["start"] < call["end"] for call in calls) for fault in faults)

    resumed = Counter(job["algorithm"] for job in last if any(job["resumed_from"]))
    loads = [call["reply"] for call in history.all("load") if call["exit"] == 0]
    passes = defaultdict(list)
    for night in history.all("night"):
        if report := night["report"]:
            passes[night["dataset"]].append(report["passes"])
    return {
        "faults": len(faults),
        "faults by kind": Counter(fault["kind"] for fault in faults),
        "faults at the leader": sum(fault["leader"] for fault in faults),
        "faults during a load": during(history.all("load")),
        "faults during a batch": during(history.all("submit")),
        "faults left until a new job ended": len(history.all("outlasted")),
        "nodes drained": sum(call["exit"] == 0 for call in history.all("drain")),
        "passes of each night": passes,
        "loads": len(loads),
        "loads that placed communities": sum(load["by_community"] for load in loads),
        "jobs": Counter(job["state"] for job in last),
        "jobs resumed from a checkpoint": resumed,
        "downloads": len(history.downloads),
        "searches for copies": len(history.all("copies")),
    }


def report(binary: Path, folder: Path) -> bool:
    history = History(binary, folder)
    counts, breaches = coverage(history), {}
    for name, count in counts.items():
        print(f"{name}: {json.dumps(count)}")
    for promise in PROMISES:
        name = promise.__name__.replace("_", " ")
        breaches[name] = found = list(dict.fromkeys(promise(history)))
        print(f"BROKEN {len(found)} times: {name}" if found else f"kept: {name}")
        for breach in found[:5]:
            print(f"    {breach}")
    (folder / "verdict.json").write_text(json.dumps({"coverage": counts, "breaches": breaches}, indent=1))
    return not any(breaches.values())
