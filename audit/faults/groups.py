"""Faults aimed at passes that run in groups, and that store on a machine outside their own.

Each has a snapshot of its own, so that no other batch changes its groups, and no earlier result is reused.
"""

import itertools
import re
import signal
import time
from contextlib import contextmanager

from ..client import until
from ..testbed.machine import Machine
from ..workload import Batch
from .fault import Target
from .power import look_for_survivors, powered_off
from .processes import killed

FREEZE_SECONDS = 1
"""How long a machine stays frozen for a batch to start. The leader would soon work around it."""


@contextmanager
def kill_under_groups(target: Target):
    """Only the lost machine's group may be interrupted, and what the others store must not count on it."""
    with _own_snapshot(target) as graph:
        batch, elsewhere = _submit_beside_frozen_machine(target, graph)
        with killed(target.machine.nodes):
            for job in _see_through_loss(target, batch, elsewhere):
                target.workload.copies.find_every_part(job, without=[n.url for n in target.machine.nodes])
            yield


@contextmanager
def lose_power_under_groups(target: Target):
    """One machine loses power, and the rest do once the rerouted passes are done. They must have it all."""
    with _own_snapshot(target) as graph:
        batch, elsewhere = _submit_beside_frozen_machine(target, graph)
        with powered_off([target.machine], nodes_only=True):
            jobs = _see_through_loss(target, batch, elsewhere)
            parts = [(job, part) for job in jobs for part in target.workload.copies.parts(job)]
            with powered_off(target.rest):
                yield
                look_for_survivors(target, parts, target.rest)


@contextmanager
def lose_power_under_checkpoints(target: Target):
    """Checkpoints that were committed after a reroute must outlast a power loss, without one more machine."""
    workload = target.workload
    with _own_snapshot(target) as graph:
        endless = [{"algorithm": "pagerank", "damping": 0.9 + n / 100, "iterations": 10**9} for n in range(3)]
        batch = workload.draft(graph, endless, [*_one_group_each(target), "--checkpoint-every", 5])
        workload.submit(batch)
        workload.await_newer_checkpoints(batch)
        with powered_off([target.machine], nodes_only=True):
            _await_eviction(target)
            before = workload.await_newer_checkpoints(batch)
            with powered_off(target.cluster.machines):
                yield
                returning = [machine for machine in target.cluster.machines if machine is not target.other]
                for node in [node for machine in returning for node in machine.nodes]:
                    node.start()
                for process in [process for machine in returning for process in machine.processes]:
                    process.start()
                _go_on_without(target, target.other)
                after = workload.await_newer_checkpoints(batch)
        for was, now in zip(before, after, strict=True):
            restarts = now["resumed_from"][len(was["resumed_from"]) :]
            workload.record.write(
                "resumed", job=now["name"], checkpoint=was["checkpointed_superstep"], restarts=restarts
            )
            workload.client.run("cancel", now["id"], job=now["name"])


def _go_on_without(target: Target, absent: Machine):
    """Does the operator's part, if the leader has heard all other machines and still waits for that one."""
    client, machines = target.workload.client, target.cluster.machines
    others = {node.name for machine in machines if machine is not absent for node in machine.nodes}

    def is_settled() -> bool:
        status = client.ask("/v1/status")
        if not status or not status.get("waiting"):
            return bool(status)
        awaited = set(re.split("[ ,;]+", status["waiting"]))
        voting = {
            machine.name for machine in machines for node in machine.nodes if node.name in status["voters"]
        }
        # Of five voters, those that are back would be a majority and one more, so no wait is excused.
        if len(voting) < 5 and awaited & {node.name for node in absent.nodes} and not awaited & others:
            client.run("catalogue", "accept-loss")
        return False

    until(f"the leader to go on without {absent.name}", is_settled)


def _one_group_each(target: Target) -> list:
    return ["--groups", len(target.cluster.machines)]


@contextmanager
def _own_snapshot(target: Target):
    workload = target.workload
    graph = workload.new_name("g")
    until(f"the load of {graph}", lambda: workload.load(graph, workload.datasets[0], "partial"))
    yield graph
    workload.client.run("rm", "--graph", graph, graph=graph)


def _draft_unlike_jobs(target: Target, graph: str, number: int) -> Batch:
    """No two can share a pass, so they spread over the groups. No two numbers give a job twice."""
    jobs = [
        {"algorithm": "bfs", "sources": [target.workload.datasets[0].any_source()], "max_depth": 9 + number},
        {"algorithm": "kcore", "k": 1 + number},
        {"algorithm": "communities", "iterations": 20 + number},
        {"algorithm": "pagerank", "damping": 0.99, "iterations": 1000 + number},
        {"algorithm": "betweenness", "samples": 100, "seed": number},
    ]
    return target.workload.draft(graph, jobs, _one_group_each(target))


def _submit_beside_frozen_machine(target: Target, graph: str) -> tuple[Batch, list[str]]:
    """Every pass stores on the frozen machine, so even a quick one still runs when that is lost.

    The batch can start only on groups that an earlier one has left, so this may take several. Also returns
    the jobs that are certainly in other groups than that machine's.
    """
    workload = target.workload
    numbers = itertools.count()

    def signal_nodes(number: signal.Signals):
        for node in target.machine.nodes:
            node.signal(number)

    def attempt() -> Batch | None:
        workload.submit(_draft_unlike_jobs(target, graph, next(numbers)), wait=True)
        batch = _draft_unlike_jobs(target, graph, next(numbers))
        signal_nodes(signal.SIGSTOP)
        workload.submit(batch)
        if _starts_soon(target, batch):
            return batch
        signal_nodes(signal.SIGCONT)
        workload.submit(batch, wait=True)
        return None

    batch = until(f"a batch on {graph} to start at once", attempt)
    time.sleep(target.random.choice([0, 0.3, 0.6]))  # Some passes are still computing, and some storing.
    return batch, _past_a_barrier(workload.look(batch))


def _past_a_barrier(jobs: list[dict]) -> list[str]:
    """No pass gets so far while a member of its group is frozen."""
    return [job["name"] for job in jobs if job["superstep"] >= 2 and not job["resumed_from"]]


def _starts_soon(target: Target, batch: Batch) -> bool:
    deadline = time.monotonic() + FREEZE_SECONDS
    while time.monotonic() < deadline:
        jobs = (target.workload.client.ask(f"/v1/batches/{batch.id}") or {"jobs": []})["jobs"]
        if sum(job["state"] == "running" for job in jobs) >= 3 and _past_a_barrier(jobs):
            return True
    return False


def _see_through_loss(target: Target, batch: Batch, elsewhere: list[str]) -> list[dict]:
    """Returns the jobs that are done, of which none can have stored anything on the lost machine."""
    workload = target.workload
    workload.submit(batch, download=True)
    jobs = workload.look(batch)  # A download that fails lists no jobs.
    # A restart that the scheduler chose, to run the job elsewhere, is no interruption.
    interrupted = [job["name"] for job in jobs if len(job["resumed_from"]) > job["moves"]]
    workload.record.write(
        "group lost",
        start=batch.drafted_at,
        key=batch.key,
        elsewhere=elsewhere,
        interrupted=interrupted,
    )
    return [job for job in jobs if job["state"] == "done"]


def _await_eviction(target: Target):
    def is_down() -> bool:
        status = target.workload.client.ask("/v1/status")
        states = status and {
            node["state"] for node in status["nodes"] if node["machine"] == target.machine.name
        }
        return states == {"down"}

    until(f"{target.machine.name} to be down", is_down)
