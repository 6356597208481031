"""Machines of real processes, with TLS: their nodes, three coordinators and three members of etcd.

With an embedded catalogue there is one coordinator instead, which shares its disk with its machine's nodes.
"""

import re
import stat
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from ..present import present
from ..record import Record
from .disk import MemoryDisk
from .etcd import Etcd, client_urls
from .machine import Machine
from .process import Process
from .stock import Shard

COORDINATORS = 3
FAILURE_TIMEOUT = 3
DESCRIPTORS = 2048
"""How many files and connections each of Phantom's processes may have open. A stranger opens more."""


@dataclass
class Settings:
    binary: Path
    routing: str
    memory_mib: list[int]
    """That of each machine's nodes. The last figure also holds for any further machines."""
    can_lose_power: bool
    nodes_by_machine: list[int]
    is_restless: bool
    can_step_clocks: bool
    etcd_mib: int
    has_etcd: bool
    package: Path
    """The folder with the Python package that starts a cluster on Ray."""
    racks: list[int]
    """Each machine's, or nothing if they have no labels."""


class Cluster:
    def __init__(self, settings: Settings, record: Record):
        self.settings = settings
        self.record = record
        (record.folder / "logs").mkdir()
        # Downloads are synced, which on the host's own disk would make them wait for whatever else it writes.
        MemoryDisk(record.folder / "downloads")
        self.shared = record.folder / "downloads" / "shared"
        """The root from which users may load, and to which they may export."""
        self.shared.mkdir()
        self.etcd: Etcd | None = None
        self._lay_out()

    def _lay_out(self):
        settings = self.settings
        self.credentials = self.record.folder / "credentials"
        self.machines = [self._machine(number) for number in range(len(settings.nodes_by_machine))]
        self.heads = self.machines[: COORDINATORS if settings.has_etcd else 1]
        """The machines that also have a coordinator, and a member of etcd if there is one."""
        self.urls = [f"https://{head.address}:7400" for head in self.heads]
        hosts = [flag for head in self.heads for flag in ("--host", head.address)]
        argv: list = [settings.binary, "credentials", "--out", self.credentials, *hosts]
        subprocess.run(argv, capture_output=True, check=True)
        if settings.has_etcd:
            self.etcd = Etcd(self.heads, self.credentials, settings.etcd_mib)
        for head in self.heads:
            head.coordinator = self._coordinator(head)
        for machine, count in zip(self.machines, settings.nodes_by_machine, strict=True):
            for number in range(count):
                machine.add_node(self._node(machine, number))
        self.spare = self._machine(len(self.machines))
        """Switched off, except while it is added and drained again."""
        self.spare.add_node(self._node(self.spare, 0))
        if settings.can_step_clocks:
            self._install_clocks()

    @property
    def processes(self) -> list[Process]:
        return [process for machine in self.machines for process in machine.processes]

    @property
    def nodes(self) -> list[Process]:
        return [node for machine in self.machines for node in machine.nodes]

    @property
    def coordinators(self) -> list[Process]:
        return [present(head.coordinator) for head in self.heads]

    @property
    def racks(self) -> dict[str, int]:
        """By the name of each machine that has a label."""
        return {machine.name: rack for machine, rack in zip(self.machines, self.settings.racks, strict=False)}

    def rack_of(self, machine: Machine) -> list[Machine]:
        rack = self.racks.get(machine.name, machine)
        return [other for other in self.machines if self.racks.get(other.name, other) == rack]

    def start(self):
        heads = [head.name for head in self.heads]
        self.record.write("machines", heads=heads, nodes=[node.name for node in self.nodes], racks=self.racks)
        if self.etcd:
            self.etcd.start()
        for process in self.processes:
            process.start()
        threading.Thread(target=self._supervise, daemon=True).start()
        threading.Thread(target=self._watch_host, daemon=True).start()
        threading.Thread(target=self._watch_disks, daemon=True).start()

    def take_stock(self):
        for machine in (*self.machines, self.spare):
            machine.take_stock()

    def nodes_with(self, shard: Shard) -> list[Process]:
        """The nodes whose disks have it now. The record is brought up to date with all disks."""
        self.take_stock()
        return [node for machine in (*self.machines, self.spare) for node in machine.nodes_with(shard)]

    def stop(self):
        for process in self.processes:
            process.end_absence()
            process.kill()
        for process in self.nodes + self.coordinators:
            if process.folder.exists():
                mode = stat.S_IMODE(process.folder.stat().st_mode)
                self.record.write("folder", process=process.name, mode=mode)

    def is_whole(self, status: dict | None) -> bool:
        """Whether the leader says that the very processes that now run are up, and no copy is missing."""
        if not status:
            return False
        up = {node["pid"] for node in status["nodes"] if node["state"] == "up"}
        return up == {node.pid for node in self.nodes} and status["under_replicated"] == 0

    def _supervise(self):
        while True:
            time.sleep(0.5)
            for process in self.processes + self.spare.processes:
                process.supervise()

    def _watch_disks(self):
        while True:
            time.sleep(0.25)
            self.take_stock()

    def _watch_host(self):
        """Records how starved the host is. That excuses nothing, but helps whoever reads a breach."""
        while True:
            start = time.time()
            time.sleep(1)
            late = time.time() - start - 1
            runnable = re.findall(r"(\d+)/", Path("/proc/loadavg").read_text())[0]
            self.record.write("host", start=start, late=round(late, 3), runnable=int(runnable))

    def _install_clocks(self):
        for machine in self.machines:
            prefix = machine.clock.install()
            for process in machine.phantom_processes:
                process.argv = prefix + process.argv
        for coordinator in self.coordinators:
            coordinator.argv += ["--keep-results", "12h"]

    def _machine(self, number: int) -> Machine:
        return Machine(number, self.record, self.settings.can_lose_power)

    def _phantom(self, machine: Machine, role: str, name: str, disk: Path, ports: list[int]) -> Process:
        process = Process(role, name, machine.name, disk / name, self.record)
        process.ports = ports
        process.url = f"https://{machine.address}:{ports[1]}"
        process.argv = ["prlimit", f"--nofile={DESCRIPTORS}", self.settings.binary, role]
        process.argv += ["--name", name, "--machine", machine.name, "--dir", process.folder]
        process.argv += ["--credentials", self.credentials, "--bind", machine.address, "--tls", "on"]
        process.argv += ["--port", str(ports[0]), "--http-port", str(ports[1])]
        process.argv += ["--failure-timeout", f"{FAILURE_TIMEOUT}s"]
        return process

    def _coordinator(self, head: Machine) -> Process:
        disk = head.system if self.etcd else head.disk
        coordinator = self._phantom(head, "coordinator", f"{head.name}-c", disk.path, [7401, 7400])
        coordinator.argv += ["--etcd", client_urls(self.heads)] if self.etcd else []
        coordinator.argv += ["--load-root", self.shared, "--export-root", self.shared]
        coordinator.argv += ["--restless"] if self.settings.is_restless else []
        return coordinator

    def _node(self, machine: Machine, number: int) -> Process:
        ports = [7410 + number, 7420 + number]
        node = self._phantom(machine, "node", f"{machine.name}-n{number}", machine.disk.path, ports)
        memory_mib = self.settings.memory_mib[: machine.number + 1][-1]
        node.memory_limit = memory_mib * 2**20
        node.argv += ["--join", ",".join(f"{head.address}:7401" for head in self.heads)]
        node.argv += ["--threads", "1" if machine.coordinator else "2"]
        node.argv += ["--memory", f"{memory_mib}MiB", "--routing", self.settings.routing]
        node.argv += ["--rack", f"r{self.racks[machine.name]}"] if machine.name in self.racks else []
        return node
