"""Promises about what a user is given: right answers, whole files, and whole snapshots."""

import json
import os
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from ..client import error_kind
from .history import ENDED, MARKER, History, jobs_in

RESULT_FILES = [MARKER, "result.parquet"]


def answers_are_right_and_whole(history: History):
    """Each distinct pair of a question and a downloaded file is held against the reference."""
    tables = []
    for download in history.downloads:
        if download.job in history.asked:
            tables.append(Table(download.job, (("result.parquet", download.digest),)))
        else:
            yield f"a download left a stray file, {download.job}"
    yield from _compare(history, tables)


def communities_can_be_found_again(history: History) -> Iterator[str]:
    """The reference accepts many answers of `leiden`, but one question must always get the same."""
    first: dict[tuple[str, str], tuple[str, bytes]] = {}
    for download in history.downloads:
        if history.asked.get(download.job, {}).get("algorithm") == "leiden":
            question = (history.batch_of(download.job)["graph"], _question(history, download.job))
            pages = _pages(history.folder / "results" / download.digest)
            job, first_pages = first.setdefault(question, (download.job, pages))
            if pages != first_pages:
                yield f"{download.job} asked what {job} did, and got other communities"


def _pages(parquet: Path) -> bytes:
    """All of a file but its footer, which names the job."""
    content = parquet.read_bytes()
    return content[: -8 - int.from_bytes(content[-8:-4], "little")]


def _question(history: History, job: str) -> str:
    return json.dumps(history.asked[job] | {"name": None, "user": None}, sort_keys=True)


def an_export_is_right_and_whole(history: History):
    """`_SUCCESS` means whole, even if the command failed."""
    tables = []
    for export in history.all("exported"):
        for name in [job["name"] for job in history.batches[export["key"]]["jobs"]]:
            files = {
                Path(path).name: digest
                for path, digest in export["files"].items()
                if Path(path).parent.name == name
            }
            if MARKER in files:
                tables.append(Table(name, tuple(sorted(files.items()))))
            elif export["whole"]:
                yield f"the export of {name} succeeded, and left no {MARKER}"
    yield from _compare(history, tables)


@dataclass(frozen=True)
class Table:
    job: str
    files: tuple[tuple[str, str], ...]
    """Each one's name and digest."""


def _compare(history: History, tables: list[Table]):
    distinct: dict = defaultdict(dict)
    for table in tables:
        question = _question(history, table.job)
        distinct[history.dataset_asked(table.job)].setdefault((question, table.files), table)
    cores = len(os.sched_getaffinity(0))
    for dataset, by_digest in distinct.items():
        shares = filter(None, (list(by_digest.values())[core::cores] for core in range(cores)))
        with ThreadPoolExecutor(cores) as pool:
            for errors in pool.map(partial(_verify, history, dataset), shares):
                yield from errors


def _verify(history: History, dataset: str, tables: list[Table]) -> list[str]:
    """A job that uses others is solved from their downloads, each of which is verified in its own right."""
    with tempfile.TemporaryDirectory() as temporary, open(Path(temporary, "jobs.jsonl"), "w") as jobs:

        def lay_out(name: str, files):
            Path(temporary, name).mkdir()
            for file, digest in files:
                Path(temporary, name, file).symlink_to(history.folder / "results" / digest)

        flags = list(history.all("datasets")[0]["flags"][dataset])
        for used in {used for table in tables for used in history.used_by(table.job).values()}:
            if digest := history.first_download.get(used):
                lay_out(used, [("result.parquet", digest)])
                flags += ["--used", f"{history.id_of(used)}={Path(temporary, used)}"]
        for number, table in enumerate(tables):
            job = history.asked[table.job] | {"name": f"{table.job}-{number}"}
            if uses := history.used_by(table.job):
                job["uses"] = {alias: history.id_of(used) for alias, used in uses.items()}
            print(json.dumps(job), file=jobs, flush=True)
            lay_out(job["name"], table.files)
        argv = [history.binary, "verify", jobs.name, "--results", temporary, *flags, "--json"]
        verdicts = json.loads(subprocess.run(argv, capture_output=True).stdout)
    assert not error_kind(verdicts) and len(verdicts) == len(tables), verdicts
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
    counts: dict = {}
    for call in history.all("load"):
        if call["exit"] == 0:
            count = [call["reply"][field] for field in ("vertices", "edges", "repeated_edges", "self_loops")]
            if counts.setdefault(history.dataset_of[call["graph"]], count) != count:
                yield f"{call['graph']} has {count}, unlike the first load of the same input"
