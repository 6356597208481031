"""Machines that limp. Further faults strike once `status` has named the machine, while it is shunned."""

import signal
import threading
import time
from contextlib import contextmanager

from ..client import until
from ..testbed import network
from .fault import Target

LINK_MBIT = 20
STOPPED_SECONDS = 0.09
RUNNING_SECONDS = 0.01


def slow_link(target: Target):
    return _noticed(target, network.throttled(target.machine.name, LINK_MBIT))


def slow_processor(target: Target):
    return _noticed(target, _stuttering(target))


@contextmanager
def _stuttering(target: Target):
    """The nodes run for a tenth of the time, as under a hypervisor that has other guests."""
    mended = threading.Event()

    def stutter():
        while not mended.is_set():
            for number, seconds in (signal.SIGSTOP, STOPPED_SECONDS), (signal.SIGCONT, RUNNING_SECONDS):
                for node in target.machine.nodes:
                    node.signal(number)
                time.sleep(seconds)

    thread = threading.Thread(target=stutter, daemon=True)
    thread.start()
    yield
    mended.set()
    thread.join()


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
