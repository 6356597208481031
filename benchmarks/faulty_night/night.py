"""Runs one night while a fault strikes it, and reads results all along."""

import json
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial

from ..long_night.night import GRAPH, Figures, Job, gigabytes
from . import stalls
from .fleet import Fleet

READ_EVERY = 1.0
# The cluster's reactions that are counted, and the coordinator's words for each.
REACTIONS = {
    "epochs": "a new epoch begins",
    "layouts": "a layout is built",
    "mendings": "a layout is mended",
    "shunned": "is shunned",
}


@dataclass
class Night:
    """What a fault knows of the night that it strikes."""

    fleet: Fleet
    # The figures of the same night with no fault, by which the fault is timed.
    healthy: Figures
    restart_every: float
    is_loaded: threading.Event = field(default_factory=threading.Event)
    is_over: threading.Event = field(default_factory=threading.Event)

    def sleep(self, seconds: float) -> None:
        if self.is_over.wait(seconds):
            raise RuntimeError("the night ended before its fault")


def run(night: Night, graph: list[str], options: list[str], strike: Callable[[Night], None]) -> Figures:
    fleet = night.fleet
    batch = fleet.folder / "jobs/jobs.jsonl"
    fleet.ask("generate", *graph, "--jobs-only", "--out", batch.parent)
    at_rest = {name: fleet.logged(words) for name, words in REACTIONS.items()}
    with ThreadPoolExecutor(4) as clients:
        before = fleet.costs()
        start = time.time()
        fault = clients.submit(strike, night)
        reads = clients.submit(read_results, night)
        load_stall = clients.submit(stalls.longest, partial(stalls.of_loads, fleet), night.is_loaded)
        try:
            wait = clients.submit(fleet.ask, "submit", GRAPH, batch, "--wait", "--await-load=1m", *options)
            fleet.ask("load", GRAPH, *graph)
            loaded = time.time()
            night.is_loaded.set()
            stall = clients.submit(stalls.longest, partial(stalls.of_jobs, fleet), night.is_over)
            wait.result()
            end = time.time()
            after = fleet.costs()
            reactions = {name: fleet.logged(words) - at_rest[name] for name, words in REACTIONS.items()}
        finally:
            night.is_over.set()
            night.is_loaded.set()
    fault.result()

    jobs = fleet.ask("jobs")
    report = fleet.ask("report", "--batch", jobs[0]["batch"])
    fleet.ask("verify-lifted", GRAPH, batch, *graph)
    return {
        "seconds": round(end - start, 1),
        "load_seconds": round(loaded - start, 1),
        "batch_seconds": round(end - loaded, 1),
        "core_seconds": round(after.core_seconds - before.core_seconds),
        "sent_gb": gigabytes(after.sent_bytes - before.sent_bytes),
        "load_stall": round(load_stall.result(), 1),
        "stall": round(stall.result(), 1),
        **reactions,
        "busiest_at": round(busiest_moment(jobs) - start, 1),
        "resumed_jobs": sum(bool(job["resumed_from"]) for job in jobs),
        "checkpoint_gb": gigabytes(report["checkpoint_bytes"]),
        "reads": len(reads.result()),
        "slowest_read": round(max(reads.result(), default=0), 1),
        "verified": True,
    }


def busiest_moment(jobs: list[Job]) -> float:
    """The middle of the longest time for which the most jobs were running."""
    moments = sorted({job[edge] for job in jobs for edge in ("started_at", "ended_at")})

    def busyness(span: tuple[int, int]) -> tuple[int, int]:
        return sum(job["started_at"] <= span[0] < job["ended_at"] for job in jobs), span[1] - span[0]

    return sum(max(zip(moments, moments[1:], strict=False), key=busyness)) / 2000


def read_results(night: Night) -> list[float]:
    """Times reads of the leading row of one result after another. Each needs a part on every shard."""
    times = []
    while not night.is_over.wait(READ_EVERY):
        done = [job for job in night.fleet.ask("jobs") if job["state"] == "done"]
        if lost := [job for job in done if job["error"]]:
            raise RuntimeError(f"a result is lost: {json.dumps(lost[0])}")
        if done:
            start = time.monotonic()
            night.fleet.ask("result", random.choice(done)["id"], "--top=1")
            times.append(time.monotonic() - start)
    return times
