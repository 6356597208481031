"""Faults aimed at a load that a batch awaits: at any moment of it, or once a job has started."""

import itertools
import math
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from random import Random

from ..client import until
from ..copies import object_of
from ..early import EarlyBatch
from ..inputs import Dataset
from ..testbed import network
from ..testbed.cluster import FAILURE_TIMEOUT
from ..testbed.machine import Machine
from ..testbed.stock import blobs_of
from . import disks, links, processes
from .fault import Target, again_and_again
from .power import look_for_survivors, powered_off

LINK_MBIT = 60
TRICKLE_MBIT = 4
LOADING_SECONDS = 30
"""A load that has run for so long waits out a pause of two failure timeouts."""
SPILLING_EDGES = "1e8"
"""Nodes of 128 MiB spill these before they store anything."""
LASTING_EDGES = "3e8"
"""Their load takes far longer than a small job does, even on a busy host."""


def kill_during_load(target: Target):
    return _during_load(target, processes.kill_machine)


def crash_silently_during_load(target: Target):
    return _during_load(target, links.crash_silently)


def pause_during_load(target: Target):
    return _during_load(target, processes.pause_machine)


def cut_off_during_load(target: Target):
    return _during_load(target, links.cut_off)


def wipe_during_load(target: Target):
    return _during_load(target, disks.wipe)


def kill_leader_during_load(target: Target):
    return _during_load(target, processes.kill_coordinator)


def stutter_during_load(target: Target):
    return _stutter(target, [target.machine])


def stutter_in_turn_during_load(target: Target):
    return _stutter(target, target.cluster.machines)


@contextmanager
def pause_while_batch_joins_load(target: Target) -> Iterator[None]:
    """A batch begins while a long load waits for a paused machine.

    Every part of its first result is looked for at once, since repair would soon make up for a missing copy.
    """
    workload = target.workload
    graph = workload.new_name("g")
    job = {"algorithm": "pagerank", "iterations": 5, "user": graph}
    batch = workload.draft(graph, [job], ["--await-load", "1m"])
    with ThreadPoolExecutor(1) as pool:
        with network.throttled(target.other.name, TRICKLE_MBIT):
            loading = pool.submit(workload.load, graph, workload.dataset("padded"), "partial")
            time.sleep(LOADING_SECONDS)
            with processes.paused(target.machine.nodes):
                time.sleep(1.3 * FAILURE_TIMEOUT)
                workload.submit(batch)
                time.sleep(0.7 * FAILURE_TIMEOUT)
        loading.result()
    for done in workload.submit(batch, wait=True):
        workload.copies.find_every_part(done, without=[])
    yield
    workload.submit(batch, download=True)
    workload.client.run("rm", "--graph", graph, graph=graph)


@contextmanager
def fill_disk_under_spilling_load(target: Target):
    """Only once the load has begun, or the users' other work would find the disk out first."""
    with _dense_load(target, SPILLING_EDGES) as loading, target.machine.disk.full():
        loading.result()
        yield


@contextmanager
def crash_loop_under_long_load(target: Target):
    """One node is killed whenever it is back and a small job is done, which could clear its name."""
    workload = target.workload
    node = target.any_node()

    def restart():
        until(f"{node.name} to be up", lambda: target.state_of(node) == "up")
        job = {"algorithm": "degree", "where": f"id <> -{target.random.randrange(10**9)}"}
        workload.submit(workload.draft(workload.datasets[0].name, [job]), download=True)
        with processes.killed([node]):
            time.sleep(0.5)

    with _dense_load(target, LASTING_EDGES) as loading, again_and_again(restart):
        loading.result()
        yield


@contextmanager
def _dense_load(target: Target, edges: str):
    """Gives the future of a load that has begun. Most of its edges are repeated, so it stores little."""
    workload = target.workload
    graph = workload.new_name("g")
    dataset = Dataset(f"dense {edges}", ["--model", "rmat", "--edges", edges, "--vertex-count", "2048"], [])

    def progress() -> float | None:
        loads = workload.client.ask("/v1/loads") or []
        return next((load["progress"] for load in loads if load["name"] == graph), None)

    def count_setbacks():
        seen = []
        while not loading.done():
            time.sleep(0.1)
            if (now := progress()) is not None:
                seen.append(now)
        count = sum(after < before for before, after in itertools.pairwise(seen))
        workload.record.write("load set back", graph=graph, count=count)

    with ThreadPoolExecutor(2) as pool:
        loading = pool.submit(workload.load, graph, dataset, "partial")
        counting = pool.submit(count_setbacks)
        until(f"the load of {graph} to begin", lambda: loading.done() or progress())
        yield loading
        counting.result()
    if loading.result():
        workload.client.run("rm", "--graph", graph, graph=graph)


@contextmanager
def _stutter(target: Target, machines: list[Machine]):
    """Pauses nodes again and again, too briefly to be evicted, from a load's start until a job is done."""
    random = target.random
    # The leader works around a silent machine only if no heartbeat has been overdue for so long.
    time.sleep(8 * FAILURE_TIMEOUT)
    with _early_batch(target, random.choice(["padded", "large"])) as (early, _):
        early.await_progress(0)
        start = time.time()
        for machine in itertools.cycle(machines):
            with processes.paused(machine.nodes):
                time.sleep(random.uniform(0.3, 0.7) * FAILURE_TIMEOUT)
            if early.has_news.wait(random.uniform(0.3, 1)):
                break
        target.workload.record.write("load struck", start=start, key=early.batch.key)
        yield


@contextmanager
def lose_all_power_after_load(target: Target):
    """Strikes when the first job is done. Two machines must then have the snapshot, with every column.

    Nodes make a column from the stored splits only for a leader, so those are looked for on the disks.
    """
    workload = target.workload
    machines = target.cluster.machines
    with _early_batch(target, "padded") as (early, _):
        early.has_news.wait()
        job = early.first_done
        keys = workload.copies.blobs_of_snapshot(job, []) if job else []
        sample = target.random.sample(keys, min(len(keys), 100))
        snapshot = object_of(keys[0]).rpartition("-")[0] if keys else None
        stored = _holders_of_pieces(snapshot, machines)
        with powered_off(machines):
            left = _holders_of_pieces(snapshot, machines)
            for piece in sorted(stored):
                workload.record.write("survivors", job=early.graph, blob=piece, holders=sorted(left[piece]))
            yield
            look_for_survivors(target, [(job, blob) for blob in sample], machines)


def _holders_of_pieces(snapshot: str | None, machines: list[Machine]) -> defaultdict[str, set[str]]:
    """By each blob of a snapshot's ids, edges and splits, the machines whose disks have it."""
    holders = defaultdict(set)
    for machine in machines:
        for name, shard, piece in set().union(*map(blobs_of, machine.nodes)):
            if name.rpartition("-")[0] == snapshot:
                holders[f"{name}-{shard}-{piece}"].add(machine.name)
    return holders


@contextmanager
def _during_load(target: Target, strike):
    """Half the time the fault stays until the batch has ended."""
    random = target.random
    is_before_jobs = random.random() < 0.4
    dataset = random.choice(["padded", "large"]) if is_before_jobs else "padded"
    with ExitStack() as slow_link, _early_batch(target, dataset) as (early, running):
        if is_before_jobs:
            early.await_progress(random.uniform(0.1, 0.9))
        else:
            # The last columns then take long enough for jobs to start, and for some to end.
            slow_link.enter_context(network.throttled(target.machine.name, LINK_MBIT))
            early.await_progress(math.inf)
            time.sleep(random.choice([0, 0.3, 1]))
        start = time.time()
        with strike(target):
            slow_link.close()
            target.workload.record.write("load struck", start=start, key=early.batch.key)
            if random.random() < 0.5:
                running.result()
            yield


@contextmanager
def _early_batch(target: Target, dataset: str):
    early = EarlyBatch(target.workload, Random(target.random.random()), target.workload.dataset(dataset))
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(early.run)
        yield early, running
        running.result()
    # What was loaded beside a fault must be whole, and must serve a later batch too.
    later = target.workload.draft(early.graph, early.dataset.draw_jobs(target.random))
    target.workload.submit(later, download=True)
    early.remove_snapshot()
