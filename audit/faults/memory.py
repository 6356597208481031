"""Outages under work that fills the nodes' memory, so that the nodes that are left may have no room for it.

They bite only when `--memory-mib` is tight.
"""

import time
from contextlib import contextmanager

from ..client import until
from .fault import Target
from .processes import killed


def outage_under_a_wide_job(target: Target):
    job = {"algorithm": "betweenness", "samples": 3000, "seed": target.random.randrange(1000)}
    return _outage(target, [job], extra_seconds=0)


def outage_under_a_shared_pass(target: Target):
    """As long as a supervisor and a reboot might take."""
    (large,) = [dataset for dataset in target.workload.datasets if dataset.name == "large"]
    # Different sources and filters make a pass as large as it gets.
    sources = sorted({job["sources"][0] for job in large.night if "sources" in job})[:16]
    jobs = [
        {"algorithm": "pagerank", "iterations": 5000, "sources": [source], "where": f"id <> {source + 1}"}
        for source in sources
    ]
    return _outage(target, jobs, extra_seconds=12)


@contextmanager
def _outage(target: Target, jobs: list[dict], extra_seconds: float):
    """Strikes once the jobs have a checkpoint, and cancels them once they have gone on past it."""
    workload = target.workload
    batch = workload.draft("large", jobs, ["--checkpoint-every", 5])
    workload.submit(batch)

    def look() -> list[dict]:
        return workload.client.run("jobs", "--batch", batch.id, key=batch.key)

    def furthest(jobs: list[dict]) -> int:
        return max(job["checkpointed_superstep"] or 0 for job in jobs)

    def await_checkpoint(past: int):
        def reached() -> bool:
            jobs = look()
            return furthest(jobs) > past or all(job["ended_at"] for job in jobs)

        until(f"a checkpoint of {batch.key}", reached)

    await_checkpoint(past=0)
    with killed(target.machine.nodes):
        time.sleep(extra_seconds)
        yield
    await_checkpoint(past=furthest(look()))
    for job in reversed(look()):
        workload.client.run("cancel", job["id"], job=job["name"])
