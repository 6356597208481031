"""The disk that an embedded catalogue shares with a node has no byte left, or the catalogue is lost."""

import time
from contextlib import AbstractContextManager, contextmanager

from ..client import until
from .disks import lose_catalogue
from .fault import Target, again_and_again
from .processes import killed

SNAPSHOTS = 3
"""So many wide snapshots leave room on one machine for all that the users go on storing."""
FULL_SECONDS = 10
"""How long the users' own work and removals draw on the catalogue's reserve."""


def lose_embedded_catalogue(target: Target) -> AbstractContextManager[None]:
    return lose_catalogue(target)


def fill_catalogue_disk(target: Target):
    return _full(target, is_restarted=False)


def fill_catalogue_disk_and_restart(target: Target):
    return _full(target, is_restarted=True)


@contextmanager
def _full(target: Target, is_restarted: bool):
    """Whatever is freed is taken at once, and `status`, `result` and `rm` must work all the same.

    In the end only `rm` makes room for new work. The filler stays until that has ended.
    """
    workload = target.workload
    client = workload.client
    disk = target.machine.disk
    graphs = [workload.new_name("g") for _ in range(SNAPSHOTS)]
    for graph in graphs:
        workload.load(graph, workload.dataset("padded"), "partial")
    witness = workload.witness()
    spent = _done_batch(target)

    def keep_full():
        disk.fill_up()
        time.sleep(0.01)

    start = time.time()
    with disk.full():
        try:
            with again_and_again(keep_full):
                until("a batch to be refused for want of room", lambda: not _is_accepted(target))
                time.sleep(FULL_SECONDS)
                if is_restarted:
                    with killed(target.machine.processes):
                        disk.fill_up()
                client.run("status", event="asked status")
                client.run("result", witness["id"], download=True, job=witness["name"])
                workload.remove(spent)
            for graph in graphs:
                client.run("rm", "--graph", graph, graph=graph)
            until("a batch to be accepted after `rm`", lambda: _is_accepted(target))
        finally:
            workload.record.write("catalogue full", start=start)
        yield


def _done_batch(target: Target):
    workload = target.workload
    batch = workload.draft(workload.datasets[0].name, [{"algorithm": "degree"}])
    workload.submit(batch, download=True)
    return batch


def _is_accepted(target: Target) -> bool:
    workload = target.workload
    return bool(workload.submit(workload.draft(workload.datasets[0].name, [{"algorithm": "cc"}])))
