"""A fault aimed at a pass that has attempts of different widths. It bites if `--memory-mib` is unequal."""

import time
from contextlib import contextmanager

from ..client import until
from ..shapes import LONE_VERTICES, PATH_LENGTH, PATH_VERTICES
from ..testbed.cluster import FAILURE_TIMEOUT
from ..testbed.machine import Machine
from ..workload import Batch
from .fault import Target
from .processes import killed, paused

LONG = 19
STARTS = [*range(LONG), *[PATH_LENGTH - 3] * 141]
"""More long searches than a narrow pass has lanes, and so many short ones that the pass is wide."""
CHECKPOINT_EVERY = PATH_LENGTH // 3
"""A search takes about two supersteps for three edges, so this is half way."""


@contextmanager
def pause_then_kill(target: Target):
    """A member pauses before the first checkpoint, so that another group starts the pass too.

    The first attempt goes on and saves at its own width. Then that member is killed.
    """
    workload = target.workload
    graph = workload.new_name("g")
    # The leader works around a silent machine only if no heartbeat has been overdue for so long.
    calm_at = time.monotonic() + 8 * FAILURE_TIMEOUT
    until(f"the load of {graph}", lambda: workload.load(graph, workload.dataset("path"), "partial"))
    time.sleep(max(0, calm_at - time.monotonic()))

    batch = _draft(target, graph)
    workload.submit(batch)
    # The other group takes the pass over only if it is idle.
    _await(target, batch, lambda jobs: all(job["ended_at"] for job in jobs[LONG:]))
    member = _member(target, batch)
    with paused(member.nodes):
        time.sleep(0.7 * FAILURE_TIMEOUT)
    before = _await(target, batch, lambda jobs: jobs[0]["checkpointed_superstep"] or jobs[0]["ended_at"])
    with killed(member.nodes):
        time.sleep(0.3)
    workload.submit(batch, download=True)
    workload.record.write("paused then killed", job=before[0])
    workload.client.run("rm", "--graph", graph, graph=graph)
    yield


def _draft(target: Target, graph: str) -> Batch:
    """Each search also has a lone vertex as a source, so that no two are the same."""
    lone = target.random.sample(range(PATH_VERTICES, PATH_VERTICES + LONE_VERTICES), len(STARTS))
    jobs = [{"algorithm": "bfs", "sources": list(sources)} for sources in zip(STARTS, lone, strict=True)]
    return target.workload.draft(graph, jobs, ["--groups", 2, "--checkpoint-every", CHECKPOINT_EVERY])


def _await(target: Target, batch: Batch, has_come) -> list[dict]:
    def look() -> list[dict] | None:
        listed = target.workload.client.ask(f"/v1/batches/{batch.id}")
        return listed["jobs"] if listed and has_come(listed["jobs"]) else None

    return until(f"the searches of {batch.key}", look)


def _member(target: Target, batch: Batch) -> Machine:
    """A machine of the group that has been running a pass of the batch for longest."""
    report = until("a report", lambda: target.workload.client.ask(f"/v1/batches/{batch.id}/report"))
    running = [
        (span["start"], group["first_node"])
        for group in report["timeline"]["groups"]
        for span in group["spans"]
        if span["state"] == "running" and span["work"] == "bfs"
    ]
    _, first = min(running, default=(0, target.machine.nodes[0].name))
    return next(each for each in target.cluster.machines if first in [node.name for node in each.nodes])
