"""Machines that limp. Further faults strike once `status` has named the machine, while it is shunned."""

import time
from contextlib import contextmanager

from ..client import until
from ..testbed import network
from ..testbed.cluster import FAILURE_TIMEOUT
from .fault import Target, again_and_again
from .processes import paused

LINK_MBIT = 20
RUNNING_SECONDS = 0.01


def slow_link(target: Target):
    return _noticed(target, network.throttled(target.machine.name, LINK_MBIT))


def slow_processor(target: Target):
    """The nodes run for a tenth of the time, as under a hypervisor that has other guests."""

    def pause():
        with paused(target.machine.nodes):
            time.sleep(0.09)
        time.sleep(RUNNING_SECONDS)

    return _noticed(target, again_and_again(pause))


def stutter(target: Target):
    """The nodes stop for a quarter of the failure timeout at a time, so they must never be evicted.

    Time in a run queue is no part of the gap between two stops. On a busy host it could take up several gaps
    in a row, and the nodes would be silent instead of slow.
    """
    nodes = target.machine.nodes

    def pause():
        with paused(nodes):
            time.sleep(FAILURE_TIMEOUT / 4)
            before = [node.main_thread_seconds() for node in nodes]
        time.sleep(RUNNING_SECONDS)
        for node, seconds in zip(nodes, before, strict=True):
            while node.is_main_thread_busy() and node.main_thread_seconds() < seconds + RUNNING_SECONDS:
                time.sleep(0.001)

    return _noticed(target, again_and_again(pause))


@contextmanager
def _noticed(target: Target, slowness):
    name = target.machine.name
    record = target.workload.record

    def is_shown(as_slow: bool):
        status = target.workload.client.ask("/v1/status")
        nodes = status and [node for node in status["nodes"] if node["machine"] == name]
        return nodes and any(node["slow"] for node in nodes) == as_slow and nodes

    with slowness:
        start = time.time()
        nodes = until(f"{name} to be shown as slow", lambda: is_shown(as_slow=True))
        record.write("found slow", start=start, machine=name, reasons=[node["slow"] for node in nodes])
        yield
    start = time.time()
    until(f"{name} to be taken back", lambda: is_shown(as_slow=False))
    record.write("taken back", start=start, machine=name)
