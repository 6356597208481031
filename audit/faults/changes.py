"""An operator adds and drains nodes, as docs/operations.md says, while faults strike other machines."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from ..client import error_kind, until
from ..testbed.machine import Machine
from ..testbed.process import Process
from ..workload import Workload
from .fault import Target
from .processes import killed, paused


def drain_node(target: Target):
    return _replaced(target, dead=False)


def drain_dead_node(target: Target):
    return _replaced(target, dead=True)


@contextmanager
def add_machine(target: Target):
    """Copies must spread to it unasked. Then it is drained, so that the cluster is as it was."""
    workload = target.workload
    (node,) = target.cluster.spare.nodes

    def has_copies() -> bool:
        return any(node.machine in job["stored_on"] for job in workload.client.ask("/v1/jobs") or [])

    workload.copies.retired.discard(node.url)
    node.start()
    yield
    until("copies on the new machine", has_copies)
    _drain(workload, target.cluster.spare, node, workload.witness(), dead=False)


@contextmanager
def fail_during_drain(target: Target):
    """All machines but two are being drained when one of those two dies. The sound ones must carry on."""
    workload = target.workload
    witness = workload.witness()
    leaving = [(each, node) for each in target.rest if each is not target.other for node in each.nodes]
    # A machine that is stopped takes no copies, so the drains cannot end before it dies.
    with paused(target.machine.nodes):
        for _, node in leaving:
            node.may_exit = True
            workload.client.run("drain", node.name)
        with killed(target.machine.nodes):
            yield
    for machine, node in leaving:
        _drain(workload, machine, node, witness, dead=False)
    for _, node in leaving:
        workload.copies.retired.discard(node.url)
        node.start()


@contextmanager
def die_while_drained(target: Target):
    """The node dies once its drain has begun. `drain --wait` must return though it stays dead."""
    workload = target.workload
    node = target.any_node()
    witness = workload.witness()
    with ThreadPoolExecutor(1) as pool:
        # A node that is stopped cannot finish its drain before it dies.
        with paused([node]):
            draining = pool.submit(_drain, workload, target.machine, node, witness, dead=False)
            until(f"the drain of {node.name} to begin", lambda: target.state_of(node) in ("draining", "down"))
            node.kill()
        draining.result()
    yield
    workload.copies.retired.discard(node.url)
    node.start()


@contextmanager
def _replaced(target: Target, dead: bool):
    """Drains a node in the background, and afterwards has it join again as a new one."""
    workload = target.workload
    node = target.any_node()
    witness = workload.witness()
    if dead:
        node.kill()
    with ThreadPoolExecutor(1) as pool:
        draining = pool.submit(_drain, workload, target.machine, node, witness, dead)
        yield
        draining.result()
    workload.copies.retired.discard(node.url)
    node.start()


def _drain(workload: Workload, machine: Machine, node: Process, witness: dict, dead: bool):
    """The disk goes the moment the command says that it may, and two copies must be found without it."""

    def drained() -> bool:
        return error_kind(workload.client.run("drain", node.name, "--wait", dead=dead)) is None

    node.may_exit = True
    until(f"the draining of {node.name}", drained)
    node.kill()
    node.may_exit = False
    workload.copies.retired.add(node.url)
    machine.remove_folder(node)
    workload.copies.find_every_part(witness, without=[node.url])
    workload.copies.find_all_ids(witness, without=[node.url])
