"""Faults aimed at passes whose shape depends on their memory, and may differ when they resume."""

import time
from contextlib import contextmanager

from ..client import STUCK_SECONDS, error_kind
from ..present import present
from .fault import Target
from .processes import killed

LATE_IN_THE_PEELING = 16
"""About the superstep by which the lower cores are gone."""


def kill_under_core_numbers(target: Target):
    """Strikes when only the highest cores are left."""
    jobs = [{"algorithm": "kcore", "where": f"risk >= {target.random.random() / 2}"} for _ in range(6)]
    return _kill_under(target, jobs, superstep=LATE_IN_THE_PEELING + target.random.randint(-2, 6))


def kill_under_turns(target: Target):
    """No pass has so many lanes, so the jobs take turns. A tight `--memory-mib` makes it narrower."""
    random = target.random
    night = target.workload.dataset("large").night
    sources = sorted({job["sources"][0] for job in night if "sources" in job})
    rank = {"algorithm": "pagerank", "damping": 0.99}
    jobs = [
        rank | {"iterations": random.randint(15, 30), "sources": random.sample(sources, 2)} for _ in range(24)
    ]
    return _kill_under(target, jobs, superstep=random.randint(3, 40))


@contextmanager
def _kill_under(target: Target, jobs: list[dict], superstep: int):
    """Kills a machine's nodes once a job has reached a superstep. Every answer is downloaded."""
    workload = target.workload
    batch = workload.draft("large", jobs, ["--checkpoint-every", 1])
    workload.submit(batch)
    deadline = time.monotonic() + STUCK_SECONDS
    while time.monotonic() < deadline and not _has_reached(target, present(batch.id), superstep):
        time.sleep(0.002)
    with killed(target.machine.nodes):
        yield
    ended = workload.submit(batch, download=True)
    restarts = [job["resumed_from"] for job in ended]
    workload.record.write("kernel struck", algorithm=jobs[0]["algorithm"], restarts=restarts)


def _has_reached(target: Target, batch_id: int, superstep: int) -> bool:
    batch = target.workload.client.ask(f"/v1/batches/{batch_id}")
    if batch is None or error_kind(batch):
        return False
    open_jobs = [job for job in batch["jobs"] if not job["ended_at"]]
    reached = [max(job["superstep"] or 0, job["checkpointed_superstep"] or 0) for job in open_jobs]
    return max(reached, default=superstep) >= superstep
