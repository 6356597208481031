"""A cluster whose processes a test starts one by one, with the catalogue embedded in each coordinator."""

import subprocess

from .cluster import BINARY, SCRATCH, Client
from .machines import CREDENTIALS

HTTP_PORTS = (7400, 7420)
"""Of the two coordinators that nodes call. Each takes nodes on the next port."""


class Loopback:
    def __init__(self) -> None:
        subprocess.run([BINARY, "credentials", "--out", CREDENTIALS], check=True)

    def client(self, coordinator: int) -> Client:
        """The operator's client of one coordinator."""
        token = (CREDENTIALS / "token").read_text().strip()
        return Client(
            {"PHANTOM_CLUSTER": f"http://127.0.0.1:{HTTP_PORTS[coordinator]}", "PHANTOM_TOKEN": token}
        )

    def start_coordinator(self, number: int, machine: str) -> subprocess.Popen[bytes]:
        ports = [f"--http-port={HTTP_PORTS[number]}", f"--port={HTTP_PORTS[number] + 1}"]
        return self._start("coordinator", f"coordinator-{number}", machine, ports)

    def start_node(
        self, machine: str, coordinators: tuple[int, ...] = (0, 1), flags: tuple[str, ...] = ()
    ) -> subprocess.Popen[bytes]:
        """Its name, and that of its folder in `SCRATCH`, is the machine's."""
        join = [f"--join=127.0.0.1:{HTTP_PORTS[number] + 1}" for number in coordinators]
        return self._start("node", machine, machine, ["--threads=1", *join, *flags])

    def _start(self, role: str, name: str, machine: str, flags: list[str]) -> subprocess.Popen[bytes]:
        place = [f"--name={name}", f"--machine={machine}", f"--dir={SCRATCH / name}"]
        argv = [str(BINARY), role, *place, f"--credentials={CREDENTIALS}", *flags]
        with open(SCRATCH / f"{name}.log", "a") as log:
            return subprocess.Popen(argv, stdout=log, stderr=log)
