"""One failure domain: a network namespace, its disks, and the processes that run there."""

from ..record import Record
from . import network
from .disk import BlockDisk, MemoryDisk, sync
from .process import Process


class Machine:
    def __init__(self, number: int, record: Record, can_lose_power: bool):
        self.name = f"m{number}"
        self.address = f"10.9.0.{number + 1}"
        self.record = record
        self._root = record.folder / "machines" / self.name
        self.disk = (BlockDisk if can_lose_power else MemoryDisk)(self._root / "disk")
        """The nodes' disk."""
        self.system = MemoryDisk(self._root / "system")
        """The disk of the coordinator and of etcd."""
        self._backup = MemoryDisk(self._root / "backup")
        network.plug_in(self.name, self.address)
        self.nodes: list[Process] = []
        self.coordinator: Process | None = None
        self.etcd: Process | None = None

    @property
    def phantom_processes(self) -> list[Process]:
        return [process for process in (*self.nodes, self.coordinator) if process]

    @property
    def processes(self) -> list[Process]:
        return [process for process in (*self.phantom_processes, self.etcd) if process]

    def wipe(self):
        self.disk.empty()
        self.system.empty()

    def back_up(self):
        self._backup.empty()
        network.shell(f"cd '{self._backup.path}'; cp -a ../disk ../system .; rm -rf system/etcd")

    def restore(self):
        self.wipe()
        network.shell(f"cd '{self._backup.path}'; cp -a disk system ..")
        sync(self.disk.path)
