"""Faults aimed at passes that run in groups, and that store on a machine outside their own.

Each has a snapshot of its own, so that no other batch changes its groups, and no earlier result is reused.
"""

import signal
import time
from contextlib import contextmanager

from ..client import until
from ..workload import Batch
from .fault import Target
from .power import look_for_survivors, powered_off
from .processes import killed

WARM_UP = [
    {"algorithm": "degree"},
    {"algorithm": "scc"},
    {"algorithm": "kcore", "k": 2},
    {"algorithm": "communities", "iterations": 2},
    {"algorithm": "pagerank", "iterations": 2},
]
UNLIKE_JOBS = [
    {"algorithm": "cc"},
    {"algorithm": "kcore"},
    {"algorithm": "communities", "iterations": 20},
    {"algorithm": "pagerank", "damping": 0.99, "iterations": 100},
    {"algorithm": "betweenness", "samples": 3},
]
"""No two can share a pass, so each takes a group of its own."""


@contextmanager
def kill_under_groups(target: Target):
    """Only the lost machine's group may be interrupted, and what the others store must not count on it."""
    with _grouped_snapshot(target) as graph:
        batch = _submit_beside_frozen_machine(target, graph)
        with killed(target.machine.nodes):
            for job in _see_through_loss(target, batch):
                target.workload.copies.find_every_part(job, without=[n.url for n in target.machine.nodes])
            yield


@contextmanager
def lose_power_under_groups(target: Target):
    """One machine loses power, and the rest do once the rerouted passes are done. They must have it all."""
    with _grouped_snapshot(target) as graph:
        batch = _submit_beside_frozen_machine(target, graph)
        with powered_off([target.machine], nodes_only=True):
            jobs = _see_through_loss(target, batch)
            parts = [(job, part) for job in jobs for part in target.workload.copies.parts(job)]
            with powered_off(target.rest):
                yield
                look_for_survivors(target, parts, target.rest)


@contextmanager
def lose_power_under_checkpoints(target: Target):
    """Checkpoints that were committed after a reroute must outlast a power loss, without one more machine."""
    workload = target.workload
    with _grouped_snapshot(target) as graph:
        endless = [{"algorithm": "pagerank", "damping": 0.9 + n / 100, "iterations": 10**9} for n in range(3)]
        batch = workload.draft(graph, endless, [*_one_group_each(target), "--checkpoint-every", 5])
        workload.submit(batch)
        _await_newer_checkpoints(target, batch)
        with powered_off([target.machine], nodes_only=True):
            _await_eviction(target)
            before = _await_newer_checkpoints(target, batch)
            with powered_off(target.cluster.machines):
                yield
                returning = [machine for machine in target.cluster.machines if machine is not target.other]
                for node in [node for machine in returning for node in machine.nodes]:
                    node.start()
                for process in [process for machine in returning for process in machine.processes]:
                    process.start()
                after = _await_newer_checkpoints(target, batch)
        for was, now in zip(before, after, strict=True):
            restarts = now["resumed_from"][len(was["resumed_from"]) :]
            workload.record.write(
                "resumed", job=now["name"], checkpoint=was["checkpointed_superstep"], restarts=restarts
            )
            workload.client.run("cancel", now["id"], job=now["name"])


def _one_group_each(target: Target) -> list:
    return ["--groups", len(target.cluster.machines)]


@contextmanager
def _grouped_snapshot(target: Target):
    """Groups are kept after a batch, so the next one starts on them at once."""
    workload = target.workload
    graph = workload.new_name("g")
    until(f"the load of {graph}", lambda: workload.load(graph, workload.datasets[0], "partial"))
    workload.submit(workload.draft(graph, WARM_UP, _one_group_each(target)), download=True)
    yield graph
    workload.client.run("rm", "--graph", graph, graph=graph)


def _submit_beside_frozen_machine(target: Target, graph: str) -> Batch:
    """Every pass stores on the frozen machine, so even a quick one still runs when that is lost."""
    workload = target.workload
    batch = workload.draft(graph, UNLIKE_JOBS, _one_group_each(target))
    for node in target.machine.nodes:
        node.signal(signal.SIGSTOP)
    workload.submit(batch)
    until(f"{batch.key} to start", lambda: any(job["started_at"] for job in _look(target, batch)))
    time.sleep(target.random.choice([0, 0.3, 0.6]))  # Some passes are still computing, and some storing.
    return batch


def _see_through_loss(target: Target, batch: Batch) -> list[dict]:
    """Returns the jobs that are done, of which none can have stored anything on the lost machine."""
    workload = target.workload
    jobs = workload.submit(batch, download=True)
    report = until("a report", lambda: workload.client.ask(f"/v1/batches/{batch.id}/report"))
    interrupted = [job["name"] for job in jobs if job["resumed_from"]]
    workload.record.write(
        "group lost",
        start=batch.drafted_at,
        key=batch.key,
        jobs=len(jobs),
        groups=report["groups"],
        interrupted=interrupted,
    )
    return [job for job in jobs if job["state"] == "done"]


def _look(target: Target, batch: Batch) -> list[dict]:
    return target.workload.client.run("jobs", "--batch", batch.id, key=batch.key)


def _await_eviction(target: Target):
    def is_down() -> bool:
        status = target.workload.client.ask("/v1/status")
        states = status and {
            node["state"] for node in status["nodes"] if node["machine"] == target.machine.name
        }
        return states == {"down"}

    until(f"{target.machine.name} to be down", is_down)


def _await_newer_checkpoints(target: Target, batch: Batch) -> list[dict]:
    first = _look(target, batch)

    def has_gone_on(was: dict, now: dict) -> bool:
        checkpoint = now["checkpointed_superstep"]
        return now["ended_at"] or checkpoint and checkpoint != was["checkpointed_superstep"]

    def all_have_gone_on():
        jobs = _look(target, batch)
        return all(map(has_gone_on, first, jobs)) and jobs

    return until(f"checkpoints of {batch.key}", all_have_gone_on)
