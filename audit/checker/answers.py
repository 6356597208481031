"""Promises about what a user is given: right answers, whole files, and whole snapshots."""

import json
import os
import subprocess
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from ..client import error_kind
from .history import ENDED, MARKER, History, jobs_in

RESULT_FILES = [MARKER, "result.parquet"]


def answers_are_right_and_whole(history: History):
    """Each distinct pair of a question and a downloaded file is held against the reference."""
    distinct = defaultdict(dict)
    for download in history.downloads:
        if download.job not in history.asked:
            yield f"a download left a stray file, {download.job}"
            continue
        dataset = history.dataset_asked(download.job)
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
    for call in history.all("submit"):
        for marker in [Path(path) for path in call.get("files", {}) if Path(path).name == MARKER]:
            if str(marker.with_name("result.parquet")) not in call["files"]:
                yield f"a download left {marker}, and no result beside it"


def nothing_stale_is_passed_off_as_new(history: History):
    for reuse in history.all("reused key"):
        if reuse["stale"]:
            yield f"a key was used again for {reuse['what']}, and the answer was that of its first use"
    for reuse in history.all("reused folder"):
        if reuse["states"] == ["failed"] and reuse["files"]:
            yield f"a job failed, and an earlier run's {reuse['files']} stayed under its name"


def a_load_is_whole(history: History):
    counts = {}
    for call in history.all("load"):
        if call["exit"] == 0:
            count = [call["reply"][field] for field in ("vertices", "edges", "repeated_edges", "self_loops")]
            if counts.setdefault(history.dataset_of[call["graph"]], count) != count:
                yield f"{call['graph']} has {count}, unlike the first load of the same input"
