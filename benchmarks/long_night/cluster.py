"""The night's processes, each started as on a machine of its own, and what the kernel says that they cost."""

import json
import os
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from audit.testbed import network

from .. import slow_disk

# A real machine of 8 cores sends, receives and writes 300 MB a second, and its round trips take 2 ms.
MEGABYTES_A_CORE = 300 / 8
ROUND_TRIP_MS = 2
MTU = 60_000
START_SECONDS = 120
LINKS = Path(__file__).resolve().parents[2] / "target/release/phantom-links"


@dataclass
class Shape:
    nodes: int
    threads: int
    memory: str
    is_slow: bool


@dataclass
class Costs:
    """Totals since the cluster started, over the coordinator and the nodes."""

    seconds: float
    core_seconds: float
    sent_bytes: int
    written_bytes: int


class Cluster:
    """Its processes end with the namespaces that `network.isolate` made."""

    def __init__(self, binary: Path, folder: Path, shape: Shape) -> None:
        self.binary = binary
        self.folder = folder
        self.shape = shape
        self.processes: list[subprocess.Popen[bytes]] = []
        keys = folder / "keys"
        head = self._address(shape.nodes)
        self.environment = os.environ | {
            "PHANTOM_CLUSTER": f"https://{head}:7400",
            "PHANTOM_TOKEN_FILE": str(keys / "token"),
            "PHANTOM_CA": str(keys / "ca.pem"),
        }
        self.ask("credentials", "--out", keys)
        disk: dict[str, str] = {}
        if shape.is_slow:
            megabytes = round(MEGABYTES_A_CORE * shape.threads)
            self._lay_links(megabytes)
            disk = slow_disk.environment(slow_disk.build(folder, megabytes), folder)
        self._start([], "coordinator", "head", [f"--bind={head}"], {})
        for number in range(shape.nodes):
            name = f"machine-{number}"
            flags = [f"--bind={self._address(number)}", f"--join={head}:7401"]
            flags += [f"--threads={shape.threads}", f"--memory={shape.memory}"]
            self._start(network.inside(name) if shape.is_slow else [], "node", name, flags, disk)
        self._await_nodes()
        if "catalogue init" in (self.ask("status").get("waiting") or ""):
            self.ask("catalogue", "init")

    def ask(self, *words: object) -> Any:
        """Runs a client's command, and gives its answer."""
        command = [str(self.binary), *map(str, words), "--json"]
        reply = subprocess.run(command, capture_output=True, text=True, env=self.environment)
        if reply.returncode:
            raise RuntimeError(f"{' '.join(command)}: {reply.stderr[-2000:]}")
        return json.loads(reply.stdout)

    def costs(self) -> Costs:
        tables = self._read("net/dev") if self.shape.is_slow else [Path("/proc/net/dev").read_text()]
        return Costs(
            seconds=time.monotonic(),
            core_seconds=sum(map(core_seconds, self._read("stat"))),
            sent_bytes=sum(
                int(line.split(":")[1].split()[8]) for it in tables for line in it.splitlines()[2:]
            ),
            written_bytes=sum(_field(counts, "write_bytes") for counts in self._read("io")),
        )

    def peaks(self) -> list[int]:
        """Each process's peak resident memory."""
        return [_field(status, "VmHWM") << 10 for status in self._read("status")]

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()

    def _read(self, name: str) -> list[str]:
        """Of each process that has it: one that has ended has no network."""
        paths = [Path(f"/proc/{process.pid}/{name}") for process in self.processes]
        return [path.read_text() for path in paths if path.exists()]

    def _address(self, number: int) -> str:
        return f"10.10.0.{number + 1}" if self.shape.is_slow else "127.0.0.1"

    def _lay_links(self, megabytes: int) -> None:
        """The last link is the coordinator's and the clients'. It has the round trip, and no cap."""
        rates = [*[str(megabytes)] * self.shape.nodes, "inf"]
        switch = subprocess.Popen([LINKS, f"--round-trip-ms={ROUND_TRIP_MS}", *rates], stdout=subprocess.PIPE)
        if not switch.stdout or switch.stdout.readline() != b"ready\n":
            raise RuntimeError(f"{LINKS} did not start")
        # A packet is late by as long as the switch waits for a core, which a real link's never is.
        if os.geteuid() == 0:
            for thread in os.listdir(f"/proc/{switch.pid}/task"):
                os.sched_setscheduler(int(thread), os.SCHED_FIFO, os.sched_param(1))
        cap = f"tbf rate {megabytes}mbps burst 128kb latency 200ms"
        for number in range(self.shape.nodes + 1):
            name = f"machine-{number}"
            device = f"link{number + 1}"
            inside = ""
            if number < self.shape.nodes:
                inside = f"-n {name}"
                network.shell(f"""
                    ip netns add {name}
                    ip link set {device} netns {name}
                    ip {inside} link set lo up
                    tc {inside} qdisc add dev {device} root {cap}""")
            network.shell(f"""
                ip {inside} address add {self._address(number)}/24 dev {device}
                ip {inside} link set {device} mtu {MTU} up""")

    def _start(
        self, prefix: list[str], role: str, name: str, flags: list[str], extra: dict[str, str]
    ) -> None:
        command = [*prefix, str(self.binary), role, f"--name={name}", f"--machine={name}", "--tls=on", *flags]
        command += [f"--dir={self.folder / name}", f"--credentials={self.folder / 'keys'}"]
        with (self.folder / f"{name}.log").open("w") as log:
            self.processes.append(subprocess.Popen(command, stderr=log, env=os.environ | extra))

    def _await_nodes(self) -> None:
        deadline = time.monotonic() + START_SECONDS
        while time.monotonic() < deadline:
            time.sleep(0.5)
            try:
                if sum(node["state"] == "up" for node in self.ask("status")["nodes"]) == self.shape.nodes:
                    return
            except RuntimeError:
                continue
        raise RuntimeError(f"the nodes were not all up after {START_SECONDS} s")


def core_seconds(stat: str) -> float:
    """A process's time in user and kernel mode, from the text of its `stat`."""
    return sum(map(int, stat.rsplit(")")[-1].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def _field(text: str, name: str) -> int:
    return next(int(line.split()[1]) for line in text.splitlines() if line.startswith(f"{name}:"))
