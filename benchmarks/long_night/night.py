"""Runs the load and the batches, and works out the night's figures."""

import itertools
import json
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

from .cluster import Cluster

GRAPH = "night"
SEARCH_EVERY = 0.5

Job = dict[str, Any]
Figures = dict[str, Any]


@dataclass
class Workload:
    graph_flags: list[str]
    is_by_user: bool
    has_searches: bool
    is_verified: bool


def run(cluster: Cluster, workload: Workload) -> Figures:
    folder = cluster.folder / "jobs"
    cluster.ask("generate", *workload.graph_flags, "--jobs-only", "--out", folder)
    jobs = [json.loads(line) for line in (folder / "jobs.jsonl").read_text().splitlines()]
    batches: dict[str, list[Job]] = defaultdict(list)
    for job in jobs:
        batches[job["user"] if workload.is_by_user else "all"].append(job)
    files = [write_batch(folder / f"{name}.jsonl", batch) for name, batch in batches.items()]

    is_over = threading.Event()
    with ThreadPoolExecutor(len(files) + 1) as clients:
        start = cluster.costs()
        waits = [
            clients.submit(cluster.ask, "submit", GRAPH, it, "--wait", "--await-load=1m") for it in files
        ]
        cluster.ask("load", GRAPH, *workload.graph_flags)
        loaded = cluster.costs()
        searches = clients.submit(time_searches, cluster, jobs, is_over) if workload.has_searches else None
        try:
            for wait in waits:
                wait.result()
            end = cluster.costs()
        finally:
            is_over.set()

    seconds = end.seconds - start.seconds
    core_seconds = end.core_seconds - start.core_seconds
    peaks = cluster.peaks()
    figures = {
        "seconds": round(seconds, 1),
        "load_seconds": round(loaded.seconds - start.seconds, 1),
        "core_seconds": round(core_seconds),
        "load_core_seconds": round(loaded.core_seconds - start.core_seconds),
        "busy": round(core_seconds / seconds / (cluster.shape.nodes * cluster.shape.threads), 2),
        "sent_gb": gigabytes(end.sent_bytes - start.sent_bytes),
        "load_sent_gb": gigabytes(loaded.sent_bytes - start.sent_bytes),
        "written_gb": gigabytes(end.written_bytes - start.written_bytes),
        "peak_gb": gigabytes(sum(peaks)),
        "largest_node_gb": gigabytes(max(peaks)),
        **schedule(cluster, {job["name"] for job in jobs}),
    }
    if searches and (times := searches.result()):
        figures["searches"] = {"count": len(times), "median": round(median(times), 2), "slowest": max(times)}
    if workload.is_verified:
        cluster.ask("verify-lifted", GRAPH, folder / "jobs.jsonl", *workload.graph_flags)
    return figures | {"verified": workload.is_verified}


def schedule(cluster: Cluster, names: set[str]) -> Figures:
    """What the scheduler did, by Phantom's own account."""
    jobs = [job for job in cluster.ask("jobs") if job["name"] in names]
    sizes = [cluster.ask("report", job["id"])["jobs_in_pass"] for job in jobs]
    return {
        "passes": round(sum(1 / max(size, 1) for size in sizes)),
        "resumed_jobs": sum(bool(job["resumed_from"]) for job in jobs),
    }


def time_searches(cluster: Cluster, jobs: list[Job], is_over: threading.Event) -> list[float]:
    """Submits one 2-hop search after another, as an analyst would in the middle of the night."""
    times = []
    for source in itertools.cycle(source for job in jobs for source in job.get("sources", [])):
        if is_over.wait(SEARCH_EVERY):
            break
        search = {"name": "now", "user": "awake", "algorithm": "bfs", "sources": [source], "max_depth": 2}
        file = write_batch(cluster.folder / "search.jsonl", [search])
        start = time.monotonic()
        cluster.ask("submit", GRAPH, file, "--wait")
        times.append(round(time.monotonic() - start, 2))
    return times


def write_batch(file: Path, jobs: list[Job]) -> Path:
    file.write_text("".join(json.dumps(job) + "\n" for job in jobs))
    return file


def gigabytes(count: int) -> float:
    return round(count / 1e9, 2)
