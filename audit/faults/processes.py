"""Faults of processes: they are killed, crash, pause or run out of descriptors."""

import resource
import signal
import time
from contextlib import contextmanager

from ..present import present
from ..testbed.cluster import DESCRIPTORS
from ..testbed.process import Process
from .fault import Target, again_and_again, together


@contextmanager
def killed(processes: list[Process]):
    for process in processes:
        process.signal(signal.SIGSTOP)  # So that they end together.
    for process in processes:
        process.kill()
    yield
    for process in processes:
        process.start()


@contextmanager
def paused(processes: list[Process]):
    for process in processes:
        process.signal(signal.SIGSTOP)
    yield
    for process in processes:
        process.signal(signal.SIGCONT)


def kill_node(target: Target):
    return killed([target.any_node()])


@contextmanager
def crash_node(target: Target):
    """Aborts one node three times: enough to make the running jobs suspects, and too few to convict one."""
    node = target.any_node()
    for _ in range(2):
        node.kill(signal.SIGABRT)
        node.start()
        time.sleep(target.random.uniform(0.3, 1.5))
    node.kill(signal.SIGABRT)
    yield
    node.start()


def crash_loop(target: Target):
    """One node is killed soon after each start, when it has just been given work."""
    node = target.any_node()

    def restart():
        time.sleep(target.random.uniform(0.3, 1.5))
        node.kill()
        node.start()

    return again_and_again(restart)


@contextmanager
def exhaust_descriptors(target: Target):
    """One node keeps the files and connections that it has, and can open no more."""
    node = target.any_node()
    pid = present(node.pid)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, DESCRIPTORS))
    yield
    if node.pid == pid:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (DESCRIPTORS, DESCRIPTORS))


@contextmanager
def kill_machine(target: Target):
    with killed(target.machine.processes):
        target.machine.back_up()
        yield


def kill_everything(target: Target):
    return killed(target.cluster.processes)


def kill_coordinator(target: Target):
    return killed([present(target.machine.coordinator)])


def pause_node(target: Target):
    return paused([target.any_node()])


def pause_machine(target: Target):
    return paused(target.machine.processes)


def pause_coordinator(target: Target):
    return paused([present(target.machine.coordinator)])


def pause_lone_leader(target: Target):
    """With no standby to take over, it wakes still leading, and finds every other node's session ended."""
    standbys = [present(head.coordinator) for head in target.cluster.heads if head is not target.machine]

    @contextmanager
    def pause():
        with pause_machine(target):
            time.sleep(target.random.choice([3, 6, 12]))
            yield
        time.sleep(2)

    return together(killed(standbys), pause())
