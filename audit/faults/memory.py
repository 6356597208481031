"""Outages under work that fills the nodes' memory, so that the nodes that are left may have no room for it.

They bite only when `--memory-mib` is tight. In the last fault it is another program that runs out of memory.
"""

import re
import signal
import time
from contextlib import contextmanager
from pathlib import Path

from ..client import until
from ..testbed import network
from .fault import Target
from .processes import killed

COUNTERS = Path("/proc/vmstat")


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


@contextmanager
def restart_beside_memory_kills(target: Target):
    """Each machine's first node is restarted in turn, while the kernel kills other programs for their memory.

    No job may be blamed, though one runs throughout and never has a checkpoint.
    """
    workload = target.workload
    endless = {"algorithm": "pagerank", "iterations": 10**9}
    batch = workload.draft(workload.datasets[0].name, [endless], ["--checkpoint-every", 10**9, "--groups", 1])
    (job,) = workload.submit(batch)

    def await_work():
        until("every node", lambda: target.cluster.is_whole(workload.client.ask("/v1/status")))
        until(f"{batch.key} to run", lambda: workload.look(batch)[0]["state"] != "queued")

    with _counter_of_kills(workload.record.folder / "vmstat") as count_a_kill:
        for machine in target.cluster.machines:
            await_work()
            count_a_kill()
            machine.nodes[0].kill(target.random.choice([signal.SIGTERM, signal.SIGKILL]))
            machine.nodes[0].start()
        await_work()
        yield
    workload.client.run("cancel", job["id"], job=job["name"])


@contextmanager
def _counter_of_kills(copy: Path):
    """Nothing is really killed, which the whole host would see. A copy is laid over the kernel's counters."""

    def count_a_kill():
        raised = re.sub(r"(?<=oom_kill )\d+", lambda count: str(int(count[0]) + 1), copy.read_text())
        with open(copy, "r+") as file:
            file.write(raised)

    copy.write_text(COUNTERS.read_text())
    network.shell(f"mount --bind '{copy}' {COUNTERS}")
    yield count_a_kill
    network.shell(f"umount --lazy {COUNTERS}")
