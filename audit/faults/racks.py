"""Faults of whole racks and of spot machines. None takes both copies of anything, so they excuse nothing."""

import signal
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

from ..client import until
from ..testbed import network
from ..testbed.process import Process
from .fault import Target, again_and_again, together
from .processes import killed, paused


def _processes(target: Target) -> list[Process]:
    return [process for machine in target.rack for process in machine.processes]


def kill_rack(target: Target) -> AbstractContextManager[None]:
    return killed(_processes(target))


def pause_rack(target: Target) -> AbstractContextManager[None]:
    return paused(_processes(target))


def cut_off_rack(target: Target) -> AbstractContextManager[None]:
    """Its machines still reach each other, and clients reach them."""
    inside = target.rack
    outside = [machine for machine in target.cluster.machines if machine not in inside]
    sides = [(inside, outside), (outside, inside)]
    return together(
        *(
            network.filtered(receiver.name, [sender.address for sender in senders])
            for receivers, senders in sides
            for receiver in receivers
        )
    )


@contextmanager
def lose_rack(target: Target) -> Iterator[None]:
    """Its nodes' disks are gone for good, and new ones take their place."""
    with killed(_processes(target)):
        for machine in target.rack:
            machine.destroy_copies()
        yield


def restart_nodes_in_turn(target: Target) -> AbstractContextManager[None]:
    """Every few seconds another node is told to stop, or killed, and started again."""

    def restart() -> None:
        time.sleep(target.random.uniform(2, 4))
        node = target.random.choice(target.cluster.nodes)
        node.kill(target.random.choice([signal.SIGTERM, signal.SIGKILL]))
        node.start()
        until("every copy back", lambda: target.cluster.is_whole(target.workload.client.ask("/v1/status")))

    return again_and_again(restart)


@contextmanager
def take_spot_machine_away(target: Target) -> Iterator[None]:
    """It joins, computes, and goes without notice."""
    spare = target.cluster.spare
    (node,) = spare.nodes
    workload = target.workload
    workload.copies.retired.discard(node.url)
    node.argv.append("--spot")
    node.start()
    yield
    until("the spot machine to join", lambda: target.state_of(node) == "up")
    node.kill()
    node.argv.remove("--spot")
    until("the spot machine to be missed", lambda: _is_gone(target, node))
    workload.copies.retired.add(node.url)
    spare.remove_folder(node)


def _is_gone(target: Target, node: Process) -> bool:
    """The cluster forgets it unasked."""
    status = target.workload.client.ask("/v1/status")
    return bool(status) and all(each["id"] != node.name for each in status["nodes"])
