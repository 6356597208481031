"""One failure domain: a network namespace, its disks, and the processes that run there."""

import os
import shutil
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from ..record import Record
from . import network
from .clock import Clock
from .disk import BlockDisk, MemoryDisk, sync
from .process import Process, await_standstill
from .stock import Shard, Stock


class Machine:
    def __init__(self, number: int, record: Record, can_lose_power: bool, is_named_by_address=False):
        self.number = number
        self.address = f"10.9.0.{number + 1}"
        self.name = self.address if is_named_by_address else f"m{number}"
        self.record = record
        self._root = record.folder / "machines" / self.name
        self.disk = (BlockDisk if can_lose_power else MemoryDisk)(self._root / "disk")
        """The nodes' disk."""
        self.system = MemoryDisk(self._root / "system")
        """The disk of the coordinator and of etcd."""
        self._backup = MemoryDisk(self._root / "backup")
        self.clock = Clock(self._root)
        network.plug_in(self.name, self.address)
        self.nodes: list[Process] = []
        self._stocks: list[Stock] = []
        self.coordinator: Process | None = None
        self.etcd: Process | None = None

    @property
    def block_disk(self) -> BlockDisk:
        """The nodes' disk, for the faults that need one on a loop device."""
        assert isinstance(self.disk, BlockDisk)
        return self.disk

    @property
    def phantom_processes(self) -> list[Process]:
        return [process for process in (*self.nodes, self.coordinator) if process]

    @property
    def processes(self) -> list[Process]:
        return [process for process in (*self.phantom_processes, self.etcd) if process]

    def add_node(self, node: Process):
        self.nodes.append(node)
        self._stocks.append(Stock(node))

    def take_stock(self):
        for stock in self._stocks:
            stock.look()

    def nodes_with(self, shard: Shard) -> list[Process]:
        """As of the last stock."""
        return [stock.node for stock in self._stocks if stock.has(shard)]

    @contextmanager
    def following_folders(self):
        """Stock is still taken of the nodes' folders while their paths lead elsewhere."""
        with ExitStack() as stack:
            for stock in self._stocks:
                stack.enter_context(stock.followed())
            yield

    def remount_disk(self):
        """The nodes must have been killed. This also brings a disk back that has lost power."""
        with self._unwatched():
            self.block_disk.unmount()
            self.block_disk.mount()

    @contextmanager
    def without_disk(self):
        """Leaves the nodes an empty mount point. They must have been killed, but may run by the end."""
        with self._unwatched():
            self.block_disk.unmount()
            # What an earlier late mount has left under the disk.
            self.disk.empty()
            for stock in self._stocks:
                stock.hide()
        yield
        mount_point = os.open(self.disk.path, os.O_RDONLY)
        with self._unwatched():
            self.block_disk.mount()
            for stock in self._stocks:
                stock.hide(beneath=Path(f"/proc/self/fd/{mount_point}") / stock.node.folder.name)
        os.close(mount_point)

    @contextmanager
    def _unwatched(self):
        with ExitStack() as stack:
            for stock in self._stocks:
                stack.enter_context(stock.unwatched())
            yield

    def destroy_copies(self):
        """Empties the nodes' disk. They must have been killed."""
        for stock in self._stocks:
            stock.lose(partial(shutil.rmtree, stock.node.folder, ignore_errors=True))
        self.disk.empty()

    def remove_folder(self, node: Process):
        """That of a node which has been drained."""
        self._stocks[self.nodes.index(node)].lose(partial(shutil.rmtree, node.folder), is_destroyed=False)
        sync(self.disk.path)

    def wipe(self):
        self.destroy_copies()
        self.system.empty()

    def back_up(self):
        """It must have been paused or killed."""
        await_standstill(self.processes)
        self._backup.empty()
        network.shell(f"cd '{self._backup.path}'; cp -a ../disk ../system .; rm -rf system/etcd")

    def restore(self):
        self.wipe()
        # A pack that is half copied has no table yet, and would be taken for empty for good.
        with self._unwatched():
            network.shell(f"cd '{self._backup.path}'; cp -a disk system ..")
        sync(self.disk.path)
