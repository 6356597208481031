"""A cluster that `phantom.ray` starts: one node on each machine, one coordinator, an embedded catalogue.

The audit starts and stops only Ray. Ray's actors start Phantom's processes, which the audit then finds.
"""

import json
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from ..client import until
from ..present import present
from . import network
from .cluster import Cluster
from .machine import Machine
from .process import Process

HEAD = f"{network.CLIENTS}:6379"
"""Ray's head is with the clients. It has no CPUs to give, and so gets no node."""
SCRATCH = Path("/run/ray")
"""Ray's sockets need short paths."""
DATA = SCRATCH / "data"
"""Every machine has its own disk at this path."""
STARTED = "Ray runtime started"


class RayHost:
    """Ray on one machine."""

    def __init__(self, machine: Machine, environment: dict):
        self.machine = machine
        self._environment = environment
        self._child: subprocess.Popen | None = None

    def start(self):
        """Returns once it runs. Hosts that start together could choose the same name for a socket."""
        if self._child:
            return
        machine = self.machine
        mount = f'mount --bind "$0" {DATA} && exec "$@"'
        argv: list = [
            *network.inside(machine.name),
            "unshare",
            "--mount",
            "sh",
            "-c",
            mount,
            machine.disk.path,
        ]
        argv += _ray_start(machine.address, f"--address={HEAD}", "--num-cpus=2", "--block")
        file = machine.record.folder / "logs" / f"{machine.name}-ray.log"
        with open(file, "a") as log:
            starts = file.read_text().count(STARTED)
            self._child = subprocess.Popen(
                argv, env=self._environment, stdout=log, stderr=log, start_new_session=True
            )
        until(f"Ray's start on {machine.name}", lambda: file.read_text().count(STARTED) > starts)

    def stop(self, number: signal.Signals):
        """Returns once Phantom's processes have ended, which they must do by themselves."""
        if not self._child:
            return
        for process in self.machine.processes:
            assert isinstance(process, HostedProcess)
            process.expect_end()
        for pid in self._processes() - {process.pid for process in self.machine.processes}:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
        self._child.wait()
        self._child = None
        until(
            f"the processes on {self.machine.name} to end with Ray",
            lambda: not any(process.pid for process in self.machine.processes),
        )

    def _processes(self) -> set[int]:
        """All on this machine's network. Ray's have no process group in common."""
        found = set()
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if (process / "ns/net").samefile(f"/run/netns/{self.machine.name}"):
                    found.add(int(process.name))
        return found


class HostedProcess(Process):
    """A process that an actor starts. To kill or start it is to stop or start Ray on its machine."""

    def __init__(self, role: str, listed: dict, host: RayHost):
        machine = host.machine
        self._path_there = listed["dir"]
        folder = machine.disk.path / Path(self._path_there).relative_to(DATA)
        super().__init__(role, listed["id"], machine.name, folder, machine.record)
        self.host = host
        self.url = listed["url"]
        self._seen: int | None = None
        """The process that ran at the last look, unless Ray has been stopped since."""
        self._ended: int | None = None
        self._log_copied = 0

    @property
    def pid(self) -> int | None:
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                argv = (process / "cmdline").read_text().split("\0")
                if argv[1:3] == [self.role, f"--dir={self._path_there}"]:
                    return int(process.name)
        return None

    def start(self):
        self.host.start()

    def kill(self, number=signal.SIGKILL):
        self.host.stop(number)

    def signal(self, number: signal.Signals):
        with self._lock:
            if pid := self.pid:
                if number == signal.SIGSTOP:
                    self._begin_absence()
                os.kill(pid, number)
                if number == signal.SIGCONT:
                    self.end_absence()

    def expect_end(self):
        with self._lock:
            self.supervise()
            self._ended = self._seen
            self._seen = None
            self._begin_absence()

    def supervise(self):
        """Only records. Whatever has exited is for its actor to start again."""
        with self._lock:
            self._copy_log()
            self._read_log()
            pid = self.pid
            if self._seen and pid != self._seen:
                self._seen = None
                self._begin_absence()
                self._write("exit", code=None, said=self._last_words)
            if pid and pid not in (self._seen, self._ended):
                self._seen = pid
                self._peak = 0
                self.end_absence()
            if self._seen:
                with suppress(OSError):
                    self._read_peak()

    def _copy_log(self):
        """The actor keeps it on the machine's disk, which may be emptied."""
        try:
            said = self.folder.with_suffix(".log").read_bytes()
        except FileNotFoundError:
            said = b""
        with open(self._log, "ab") as log:
            log.write(said[self._log_copied :])
        self._log_copied = len(said)


class RayCluster(Cluster):
    def _lay_out(self):
        """Starts the cluster too, since only that says where the coordinator and the credentials are."""
        count = len(self.settings.nodes_by_machine)
        *self.machines, self.spare = (
            Machine(number, self.record, can_lose_power=False, is_named_by_address=True)
            for number in range(count + 1)
        )
        environment = os.environ | {
            "RAY_AUTH_TOKEN": os.urandom(16).hex(),
            "PHANTOM_BIN": str(self.settings.binary),
            "PYTHONPATH": str(self.settings.package),
            "TMPDIR": str(SCRATCH),
            "PYTHONUNBUFFERED": "1",
        }
        hosts = {machine.name: RayHost(machine, environment) for machine in self.machines}
        started = self._launch(list(hosts.values()), environment)
        self.urls = [started["url"]]
        self.credentials = Path(started["credentials"])
        for listed in started["status"]["nodes"]:
            host = hosts[listed["machine"]]
            node = HostedProcess("node", listed, host)
            node.memory_limit = self.settings.memory_mib[0] * 2**20
            host.machine.add_node(node)
        (listed,) = started["status"]["coordinators"]
        host = hosts[listed["machine"]]
        host.machine.coordinator = HostedProcess("coordinator", listed, host)
        self.heads = [host.machine]
        # The run ends by emptying every machine but the first.
        self.machines.sort(key=lambda machine: machine not in self.heads)

    def _launch(self, hosts: list[RayHost], environment: dict) -> dict:
        DATA.mkdir(parents=True)
        flags = ["--head", "--num-cpus=0", "--include-dashboard=false", f"--temp-dir={SCRATCH}/t"]
        with open(self.record.folder / "logs" / "ray.log", "a") as log:
            argv = _ray_start(network.CLIENTS, *flags)
            subprocess.run(argv, env=environment, stdout=log, stderr=log, check=True)
            for host in hosts:
                host.start()
            memory = f"{self.settings.memory_mib[0]}MiB"
            argv = [sys.executable, "-m", f"{__package__}.ray_driver", HEAD, str(DATA), memory]
            self._driver = subprocess.Popen(argv, env=environment, stdout=subprocess.PIPE, stderr=log)
        said = present(self._driver.stdout).readline()
        assert said, f"the cluster did not start; see {log.name}"
        return json.loads(said)


def _ray_start(address: str, *flags: str) -> list[str]:
    size = "--object-store-memory=100000000"
    return ["ray", "start", f"--node-ip-address={address}", "--disable-usage-stats", size, *flags]
