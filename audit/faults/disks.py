"""Faults of disks: they fill up, hang, go read-only, are away for a while, rot, or come back empty or old."""

import os
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random

from ..client import until
from ..present import present
from ..testbed import network
from ..testbed.process import await_standstill
from .fault import Target, together
from .processes import killed, paused


def fill_disk(target: Target):
    return target.machine.disk.full()


def hide_disk(target: Target):
    return together(target.machine.following_folders(), target.machine.disk.covered())


@contextmanager
def make_disk_read_only(target: Target):
    target.machine.block_disk.go_read_only()
    yield
    with killed(target.machine.nodes):
        target.machine.remount_disk()


@contextmanager
def rename_folders(target: Target):
    """The nodes' folders are moved away from under them, and later moved back."""
    folders = [node.folder for node in target.machine.nodes]
    with target.machine.following_folders():
        for folder in folders:
            folder.rename(folder.with_suffix(".away"))
        yield
        for folder in folders:
            folder.with_suffix(".away").rename(folder)


@contextmanager
def mount_late(target: Target):
    """The nodes start on the empty mount point, and store new work there before their disk is mounted."""
    machine = target.machine
    for node in machine.nodes:
        node.kill()
    with machine.without_disk():
        for node in machine.nodes:
            node.start()
        time.sleep(target.random.uniform(0.5, 4))
        target.workload.witness()
    yield


@contextmanager
def hang_disk(target: Target):
    """Lasts until `status` has blamed the disk for the machine's nodes being down."""

    def is_blamed():
        status = target.workload.client.ask("/v1/status")
        nodes = status and [node for node in status["nodes"] if node["machine"] == target.machine.name]
        return nodes and all(node["state"] == "down" and "disk" in (node["slow"] or "") for node in nodes)

    with target.machine.block_disk.frozen():
        yield
        until(f"the disk of {target.machine.name} to be found hung", is_blamed)


@contextmanager
def _new_disk(target: Target, change):
    machine = target.machine
    for process in machine.processes:
        process.kill()
    change()
    yield
    for process in machine.processes:
        if process is not machine.etcd:
            process.start()
    if machine.etcd:
        present(target.cluster.etcd).replace_member(machine)


def wipe(target: Target):
    return _new_disk(target, target.machine.wipe)


def restore_old_disk(target: Target):
    return _new_disk(target, target.machine.restore)


@contextmanager
def rot(target: Target):
    """Flips bits under running nodes. The disk is then replaced, as nothing says when all are found."""
    # Unlike `rglob`, this bears with a folder that goes meanwhile.
    files = [Path(folder, name) for folder, _, names in os.walk(target.machine.disk.path) for name in names]
    target.machine.take_stock()
    _flip_bits(list(filter(Path.is_file, files)), target.random)
    yield
    with killed(target.machine.nodes):
        target.machine.destroy_copies()


def _flip_bits(files: list[Path], random: Random) -> None:
    """Four in each file. Its node may meanwhile delete it, replace it or cut it short."""
    for file in files:
        with suppress(FileNotFoundError), open(file, "r+b", buffering=0) as opened:
            size = opened.seek(0, os.SEEK_END)
            for _ in range(4 if size else 0):
                opened.seek(offset := random.randrange(size))
                if byte := opened.read(1):
                    opened.seek(offset)
                    opened.write(bytes([byte[0] ^ 1 << random.randrange(8)]))


@contextmanager
def old_catalogue(target: Target):
    """All of etcd goes back to before a job was done. Later its newer disks are found, and put back."""
    heads = target.cluster.heads
    members = [present(head.etcd) for head in heads]
    coordinators = target.cluster.coordinators

    def on_heads(script: str):
        for head in heads:
            network.shell(f"cd '{head.system.path}'; {script}")

    with paused(members):
        await_standstill(members)
        on_heads("cp -a etcd old")
    target.workload.witness()
    with killed(members + coordinators):
        on_heads("mv etcd new; mv old etcd")
    time.sleep(10)
    yield
    with killed(members + coordinators):
        on_heads("rm -r etcd; mv new etcd")


@contextmanager
def lose_catalogue(target: Target) -> Iterator[None]:
    """The coordinators, and etcd if there is one, start again on empty folders."""
    cluster = target.cluster
    members = [head.etcd for head in cluster.heads if head.etcd]
    with killed(members + cluster.coordinators):
        for process in members + cluster.coordinators:
            shutil.rmtree(process.folder)
        if cluster.etcd:
            cluster.etcd.start()
    yield
