"""A cluster in which each machine has a network of its own, so that links can be cut.

Each of three heads runs a coordinator and a member of etcd, and each worker runs one node.
"""

import subprocess
from contextlib import ExitStack, contextmanager, suppress

from audit.testbed import network

from .cluster import BINARY, SCRATCH, Client, http
from .waiting import until

CREDENTIALS = SCRATCH / "credentials"
NODE_PORT = 7410


class Machine:
    def __init__(self, name: str, number: int):
        self.name = name
        self.address = f"10.9.0.{number}"
        self._processes: list[subprocess.Popen] = []
        network.plug_in(name, self.address)

    def start(self, *argv):
        with open(SCRATCH / f"{self.name}.log", "a") as log:
            command = [*network.inside(self.name), *map(str, argv)]
            self._processes.append(subprocess.Popen(command, stdout=log, stderr=log))

    def start_phantom(self, role: str, *flags):
        place = ["--name", self.name, "--machine", self.name, "--dir", SCRATCH / self.name]
        access = ["--bind", self.address, "--credentials", CREDENTIALS, "--tls", "off"]
        self.start(BINARY, role, *place, *access, *flags)

    def start_etcd(self, heads: list["Machine"]):
        flags = {
            "name": self.name,
            "data-dir": SCRATCH / f"{self.name}-etcd",
            "listen-peer-urls": f"http://{self.address}:2380",
            "initial-advertise-peer-urls": f"http://{self.address}:2380",
            "listen-client-urls": f"http://{self.address}:2379",
            "advertise-client-urls": f"http://{self.address}:2379",
            "initial-cluster": ",".join(f"{head.name}=http://{head.address}:2380" for head in heads),
            "pre-vote": "true",
        }
        self.start("etcd", *(f"--{flag}={value}" for flag, value in flags.items()))

    def kill(self):
        for process in self._processes:
            process.kill()

    def refusing_calls_from(self, caller: "Machine"):
        """That machine cannot reach this one's node, though this one can reach it."""
        return network.filtered(self.name, [caller.address], f"tcp dport {NODE_PORT} drop")

    @contextmanager
    def cut_off_from(self, others: list["Machine"]):
        with ExitStack() as cuts:
            for other in others:
                cuts.enter_context(network.filtered(self.name, [other.address]))
                cuts.enter_context(network.filtered(other.name, [self.address]))
            yield


class Machines(Client):
    def __init__(self, workers: int, *flags):
        self.heads = [Machine(f"head{number}", 1 + number) for number in range(3)]
        self.workers = [Machine(f"work{number}", 4 + number) for number in range(workers)]
        subprocess.run([BINARY, "credentials", "--out", CREDENTIALS], check=True)
        self.operator = (CREDENTIALS / "token").read_text().strip()
        super().__init__({"PHANTOM_CLUSTER": self._heads("http://{}:7400"), "PHANTOM_TOKEN": self.operator})

        for head in self.heads:
            head.start_etcd(self.heads)
            head.start_phantom("coordinator", "--etcd", self._heads("http://{}:2379"), *flags)
        for worker in self.workers:
            join = ["--join", self._heads("{}:7401"), "--port", NODE_PORT]
            worker.start_phantom("node", *join, "--threads", 1, *flags)
        until("a leader", self.leader)
        until("the nodes", lambda: sum(node["state"] == "up" for node in self.nodes()) == workers)
        self.run("catalogue", "init")

    def leader(self) -> Machine | None:
        for head in self.heads:
            with suppress(OSError):
                status, _ = http(f"http://{head.address}:7400/readyz", self.operator, seconds=2)
                if status == 200:
                    return head
        return None

    def _heads(self, pattern: str) -> str:
        return ",".join(pattern.format(head.address) for head in self.heads)
