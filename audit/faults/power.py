"""Power losses: the processes end, and whatever the nodes wrote and did not fsync is gone."""

import signal
from contextlib import contextmanager

from ..client import until
from ..copies import unsigned
from ..testbed import network
from ..testbed.machine import Machine
from .fault import Target, together
from .links import cut_off


def lose_power(target: Target):
    from_clients = network.filtered(None, [target.machine.address])
    return together(cut_off(target), from_clients, _powered_off([target.machine]))


@contextmanager
def lose_all_power(target: Target):
    """Strikes just after a job is done. The nodes return first, so that no repair can hide a missing copy."""
    witness = target.workload.witness()
    parts = target.workload.copies.parts(witness)
    with _powered_off(target.cluster.machines):
        yield
        for node in target.cluster.nodes:
            node.start()
        for part in parts:
            holders = _machines_holding(target, part)
            target.workload.record.write(
                "survivors", job=witness["name"], blob=unsigned(part), holders=holders
            )


@contextmanager
def _powered_off(machines: list[Machine]):
    processes = [process for machine in machines for process in machine.processes]
    for process in processes:
        process.signal(signal.SIGSTOP)  # So that none of them sees its disk fail.
    for machine in machines:
        machine.disk.cut_power()
    for process in processes:
        process.kill()
    for machine in machines:
        machine.disk.restore_power()
    yield
    for process in processes:
        process.start()


def _machines_holding(target: Target, blob: dict) -> list[str]:
    def ask(node) -> int:
        def answer():
            status = target.workload.copies.fetch(node.url, blob, seconds=5)["status"]
            return status not in (None, 429, 503) and status

        return until(f"an answer from {node.name}", answer)

    return sorted({node.machine for node in target.cluster.nodes if ask(node) == 200})
