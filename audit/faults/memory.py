"""A fault aimed at work that fills the nodes' memory. It bites only when `--memory-mib` is tight."""

from contextlib import contextmanager

from ..client import until
from .fault import Target
from .processes import killed

SAMPLES = 3000
"""Enough to fill a pass, and to outlast the fault."""


@contextmanager
def outage_under_a_full_pass(target: Target):
    """A machine is briefly away, and the rest may have no room for a pass that has a checkpoint."""
    workload = target.workload
    job = {"algorithm": "betweenness", "samples": SAMPLES, "seed": target.random.randrange(1000)}
    batch = workload.draft("large", [job], ["--checkpoint-every", 5])
    workload.submit(batch)

    def look() -> dict:
        (job,) = workload.client.run("jobs", "--batch", batch.id, key=batch.key)
        return job

    def await_progress(past: int) -> dict:
        def progressed():
            job = look()
            return (job["ended_at"] or (job["checkpointed_superstep"] or 0) > past) and job

        return until(f"a checkpoint of {batch.key}", progressed)

    await_progress(past=0)
    with killed(target.machine.nodes):
        yield
    job = await_progress(past=look()["checkpointed_superstep"] or 0)
    workload.client.run("cancel", job["id"], job=job["name"])
