"""Power losses: the processes end, and whatever the nodes wrote and did not fsync is gone."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from ..client import until
from ..copies import SEARCHES_AT_ONCE, unsigned
from ..present import present
from ..testbed import network
from ..testbed.cluster import FAILURE_TIMEOUT
from ..testbed.machine import Machine
from ..testbed.process import Process
from .fault import Target, together
from .links import cut_off


def lose_power(target: Target):
    from_clients = network.filtered(None, [target.machine.address])
    return together(cut_off(target), from_clients, powered_off([target.machine]))


@contextmanager
def lose_all_power(target: Target):
    """Strikes just after a job is done. The nodes return first, so that no repair can hide a missing copy."""
    witness = target.workload.witness()
    parts = [(witness, part) for part in target.workload.copies.parts(witness)]
    with powered_off(target.cluster.machines):
        yield
        look_for_survivors(target, parts, target.cluster.machines)


@contextmanager
def boot_nodes_late(target: Target):
    """After a power cut the coordinators are alone for longer than any job waits for a copy.

    One job that is then running uses the result of another. It must neither fail nor lose its checkpoint.
    """
    workload = target.workload
    endless = {"algorithm": "pagerank", "damping": 0.99, "iterations": 10**9}
    dependent = endless | {"uses": {"c": workload.witness()}, "where": "c.id IS NOT NULL"}
    batch = workload.draft(workload.datasets[0].name, [endless, dependent], ["--checkpoint-every", 5])
    jobs = workload.submit(batch)
    workload.await_newer_checkpoints(batch)
    with powered_off(target.cluster.machines):
        for head in target.cluster.heads:
            present(head.etcd).start()
            present(head.coordinator).start()
        time.sleep(12 * FAILURE_TIMEOUT)
    workload.await_newer_checkpoints(batch)
    for job in jobs:
        workload.client.run("cancel", job["id"], job=job["name"])
    yield


def look_for_survivors(target: Target, parts: list[tuple[dict, dict]], machines: list[Machine]):
    """Starts only the nodes of these machines, and asks them for each of the jobs' parts."""
    nodes = [node for machine in machines for node in machine.nodes]
    for node in nodes:
        node.start()

    def search(job: dict, part: dict):
        holders: set = set()
        for node in sorted(nodes, key=lambda node: node.url not in part["holders"]):
            if len(holders) < 2 and _ask_for(target, node, part) == 200:
                holders.add(node.machine)
        target.workload.record.write(
            "survivors", job=job["name"], blob=unsigned(part), holders=sorted(holders)
        )

    with ThreadPoolExecutor(SEARCHES_AT_ONCE) as pool:
        list(pool.map(lambda each: search(*each), parts))


@contextmanager
def powered_off(machines: list[Machine], nodes_only=False):
    processes = [
        each for machine in machines for each in (machine.nodes if nodes_only else machine.processes)
    ]
    for process in processes:
        process.signal(signal.SIGSTOP)  # So that none of them sees its disk fail.
    for machine in machines:
        machine.block_disk.cut_power()
    for process in processes:
        process.kill()
    for machine in machines:
        machine.remount_disk()
        machine.take_stock()
    yield
    for process in processes:
        process.start()


def _ask_for(target: Target, node: Process, blob: dict) -> int:
    def answer():
        status = target.workload.copies.fetch(node.url, blob, seconds=5)["status"]
        return status not in (None, 429, 503) and status

    return until(f"an answer from {node.name}", answer)
