"""A fault aimed at a pass that has attempts of different widths.

It bites if three machines have room for a wide pass and no two have: see `swapped-width` in `planted`.
"""

import time
from contextlib import contextmanager
from dataclasses import dataclass

from ..client import until
from ..shapes import LONE_VERTICES, PATH_LENGTH, PATH_VERTICES
from ..testbed.cluster import FAILURE_TIMEOUT
from ..testbed.machine import Machine
from ..workload import Batch
from .fault import Target
from .processes import killed, paused

SEARCHES = 160
LONG = 19
"""The first so many are long, which is more than a narrow pass has lanes. The short ones make it wide."""
WIDE = 64
DRAFTS = 6
CHECKPOINT_EVERY = PATH_LENGTH // 3
"""A search takes about two supersteps for three edges, so this is half way."""
CALM_SECONDS = 8 * FAILURE_TIMEOUT
"""The leader works around a silent machine only if no heartbeat has been overdue for so long."""


@dataclass
class Attempt:
    """One at a pass, as the batch's timeline shows it."""

    start: float
    jobs: int
    is_running: bool
    nodes: int
    first_machine: Machine


@contextmanager
def pause_then_kill(target: Target):
    """A member pauses before the first checkpoint, so that a smaller group starts the pass too.

    The first attempt goes on and saves at its own width. Then that member is killed. Where attempts run is
    the leader's choice, so searches are drafted until it has chosen like that.
    """
    workload = target.workload
    graph = workload.new_name("g")
    calm_at = time.monotonic() + CALM_SECONDS
    until(f"the load of {graph}", lambda: workload.load(graph, workload.dataset("path"), "partial"))

    for drafts_left in reversed(range(DRAFTS)):
        time.sleep(max(0, calm_at - time.monotonic()))
        batch = _draft(target, graph)
        workload.submit(batch)
        # The other group takes the pass over only if it is idle.
        _await(target, batch, _have_short_ones_ended)
        earlier = _attempts(target, batch)
        first = next((each for each in earlier if each.is_running and each.jobs >= WIDE), None)
        member = first.first_machine if first else target.machine
        if first or not drafts_left:
            with paused(member.nodes):
                time.sleep(0.7 * FAILURE_TIMEOUT)
            calm_at = time.monotonic() + CALM_SECONDS + 1
        latest = max(_attempts(target, batch), key=lambda each: each.start)
        is_new = all(each.start < latest.start for each in earlier)
        is_aimed = first is not None and is_new and latest.nodes < first.nodes
        if is_aimed or not drafts_left:
            break
        for job in workload.look(batch)[:LONG]:
            workload.client.run("cancel", job["id"], job=job["name"])

    before = _await(target, batch, _have_long_ones_saved)
    with killed(member.nodes):
        time.sleep(0.3)
    workload.submit(batch, download=True)
    workload.record.write("paused then killed", job=before[0], is_aimed=is_aimed)
    workload.client.run("rm", "--graph", graph, graph=graph)
    yield


def _draft(target: Target, graph: str) -> Batch:
    """Each search also has a lone vertex as a source, so that no two are the same."""
    starts = [*range(LONG), *[PATH_LENGTH - 3] * (SEARCHES - LONG)]
    lone = target.random.sample(range(PATH_VERTICES, PATH_VERTICES + LONE_VERTICES), SEARCHES)
    jobs = [{"algorithm": "bfs", "sources": list(sources)} for sources in zip(starts, lone, strict=True)]
    return target.workload.draft(graph, jobs, ["--groups", 2, "--checkpoint-every", CHECKPOINT_EVERY])


def _have_short_ones_ended(jobs: list[dict]) -> bool:
    return all(job["ended_at"] for job in jobs[LONG:])


def _have_long_ones_saved(jobs: list[dict]) -> bool:
    job = jobs[0]
    return bool(job["checkpointed_superstep"] or job["ended_at"])


def _await(target: Target, batch: Batch, has_come) -> list[dict]:
    def look() -> list[dict] | None:
        listed = target.workload.client.ask(f"/v1/batches/{batch.id}")
        return listed["jobs"] if listed and has_come(listed["jobs"]) else None

    return until(f"the searches of {batch.key}", look)


def _attempts(target: Target, batch: Batch) -> list[Attempt]:
    report = until("a report", lambda: target.workload.client.ask(f"/v1/batches/{batch.id}/report"))
    machine_of = {node.name: machine for machine in target.cluster.machines for node in machine.nodes}
    return [
        Attempt(
            span["start"],
            span["jobs"],
            span["state"] == "running",
            group["nodes"],
            machine_of[group["first_node"]],
        )
        for group in report["timeline"]["groups"]
        for span in group["spans"]
        if span["work"] == "bfs"
    ]
