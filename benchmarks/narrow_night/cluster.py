"""Three machines with a coordinator and a member of etcd, and many with a node, each with a link."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from audit.testbed import network

HEADS = ["head0", "head1", "head2"]
STATUS_SECONDS = 30


class Cluster:
    """Its processes end with the namespaces that `network.isolate` made."""

    def __init__(self, binary: Path, folder: Path, nodes: int, memory: str) -> None:
        self.binary = binary
        self.folder = folder
        self._keys = folder / "keys"
        workers = [f"work{number}" for number in range(nodes)]
        self._addresses = {name: f"10.9.0.{number}" for number, name in enumerate(HEADS + workers, 1)}
        self._environment = os.environ | {
            "PHANTOM_CLUSTER": self._heads("https://{}:7400"),
            "PHANTOM_TOKEN_FILE": str(self._keys / "token"),
            "PHANTOM_CA": str(self._keys / "ca.pem"),
        }
        self._lay_links()
        self.ask("credentials", "--out", self._keys, *(f"--host={self._addresses[it]}" for it in HEADS))
        for head in HEADS:
            self._start_etcd(head)
            self._start_phantom(head, "coordinator", f"--etcd={self._heads('https://{}:2379')}")
        flags = [f"--join={self._heads('{}:7401')}", "--threads=1", f"--memory={memory}"]
        self.nodes = {name: self._start_phantom(name, "node", *flags) for name in workers}

    def begin(self, *words: object) -> subprocess.Popen[bytes]:
        """Starts a client's command, whose output goes to a log of that name."""
        with (self.folder / f"{words[0]}.log").open("w") as log:
            command = [str(self.binary), *map(str, words)]
            return subprocess.Popen(command, stdout=log, stderr=log, env=self._environment)

    def ask(self, *words: object) -> Any:
        """The answer to a quick command, or `None` if it gives none."""
        command = [str(self.binary), *map(str, words), "--json"]
        try:
            ran = subprocess.run(command, capture_output=True, env=self._environment, timeout=STATUS_SECONDS)
        except subprocess.TimeoutExpired:
            return None
        return None if ran.returncode else json.loads(ran.stdout)

    def nodes_up(self) -> int:
        status = self.ask("status")
        return sum(node["state"] == "up" for node in status["nodes"]) if status else 0

    def logged(self, text: str) -> int:
        """How often the coordinators have logged this."""
        return sum((self.folder / f"{head}-coordinator.log").read_text().count(text) for head in HEADS)

    def _lay_links(self) -> None:
        """Neighbours are fixed, since the kernel learns only 1,024 of them in all namespaces together."""
        hardware = {name: f"02:00:00:00:00:{number:02x}" for number, name in enumerate(self._addresses, 1)}
        neighbours = "".join(
            f"neighbour add {address} lladdr {hardware[name]} dev eth0 nud permanent\n"
            for name, address in self._addresses.items()
        )
        for name, address in self._addresses.items():
            network.plug_in(name, address)
            commands = f"link set eth0 address {hardware[name]}\n{neighbours}"
            subprocess.run(["ip", "-n", name, "-batch", "-"], input=commands, text=True, check=True)

    def _start_etcd(self, head: str) -> None:
        address = self._addresses[head]
        flags = {
            "name": head,
            "data-dir": self.folder / f"{head}-etcd",
            "listen-peer-urls": f"http://{address}:2380",
            "initial-advertise-peer-urls": f"http://{address}:2380",
            "listen-client-urls": f"https://{address}:2379",
            "advertise-client-urls": f"https://{address}:2379",
            "initial-cluster": ",".join(f"{it}=http://{self._addresses[it]}:2380" for it in HEADS),
            "pre-vote": "true",
            "client-cert-auth": "true",
            "trusted-ca-file": self._keys / "ca.pem",
            "cert-file": self._keys / "cert.pem",
            "key-file": self._keys / "key.pem",
        }
        self._start(head, "etcd", ["etcd", *(f"--{flag}={value}" for flag, value in flags.items())])

    def _start_phantom(self, name: str, role: str, *flags: str) -> subprocess.Popen[bytes]:
        place = [f"--name={name}", f"--machine={name}", f"--dir={self.folder / name}"]
        access = [f"--bind={self._addresses[name]}", f"--credentials={self._keys}", "--tls=on"]
        return self._start(name, role, [str(self.binary), role, *place, *access, *flags])

    def _start(self, machine: str, role: str, command: list[str]) -> subprocess.Popen[bytes]:
        with (self.folder / f"{machine}-{role}.log").open("w") as log:
            return subprocess.Popen([*network.inside(machine), *command], stdout=log, stderr=log)

    def _heads(self, pattern: str) -> str:
        return ",".join(pattern.format(self._addresses[head]) for head in HEADS)
