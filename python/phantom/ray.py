"""A Phantom cluster on a running Ray cluster.

Ray places and restarts the processes, and carries nothing else: nodes talk to each other directly, over
TLS. Each host runs one actor, which looks after one node. This package must be installed on every host.
"""

from __future__ import annotations

import contextlib
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import ray

from ._command import Command, StrPath, at_exit, binary, flags
from .cluster import Cluster, _aimed_at
from .errors import Refused, Unavailable

# Ray may kill an actor outright, and its processes must not outlive it. This script runs a command after
# prctl(PR_SET_PDEATHSIG, SIGKILL), so that it ends with the thread that started it.
_TETHER = "import ctypes, os, sys; ctypes.CDLL(None).prctl(1, 9); os.execv(sys.argv[1], sys.argv[1:])"


class RayCluster(Cluster):
    """A cluster on Ray. It stops when it is closed, or when the Ray job that started it ends."""

    def __init__(self, url: str, credentials: Path, hosts: dict[str, Any], staging: StrPath | None) -> None:
        super().__init__(_aimed_at(url, (credentials / "token").read_text(), credentials / "ca.pem"), staging)
        self.url = url
        """With the `token` and `ca.pem` in `credentials`, what the command line needs to reach it."""
        self.credentials = credentials
        self._stop = at_exit(_stop, hosts, credentials)

    def close(self) -> None:
        self._stop()


def start(
    *,
    cpus: int | None = None,
    memory: int | str | None = None,
    dir: str | None = None,
    staging: StrPath | None = None,
    timeout: float = 120,
    rack_label: str = "ray.io/availability-zone",
) -> RayCluster:
    """Starts a node on each of Ray's hosts that has CPUs, and returns when all are up.

    `cpus` is how many of each host's CPUs to reserve from Ray and compute on; by default, all. `memory` is
    each node's limit; by default, what Ray has for tasks there. Data is kept under `dir` on each host, by
    default in its temporary folder, and is deleted by `close`. `staging` is as for `phantom.connect`.

    A host's `rack_label`, if it has that label, is its node's rack. A host whose `ray.io/market-type` is
    `spot` gets a spot node.
    """
    if not ray.is_initialized():
        ray.init(address="auto")
    # Two Ray nodes at one address fail together, so they are one machine.
    alive = (host for host in _live_hosts() if host["Resources"].get("CPU", 0) >= (cpus or 1))
    hosts = {host["NodeManagerAddress"]: host for host in alive}
    ordinary = [address for address, host in hosts.items() if not _is_spot(host)]
    if len(ordinary) < 2:
        raise Refused(
            f"two copies need two Ray hosts that have {cpus or 1} CPUs or more and are not spot hosts,"
            f" and there are {len(ordinary)}"
        )

    credentials = Path(tempfile.mkdtemp(prefix="phantom-"))
    actors: dict[str, Any] = {}
    try:
        Command()("credentials", out=credentials)
        files = {file.name: file.read_bytes() for file in credentials.iterdir()}
        first = ordinary[0]
        port, http_port = ray.get(_on(first, _free_ports, num_cpus=0).remote(first), timeout=timeout)
        for address, host in hosts.items():
            threads = cpus or int(host["Resources"]["CPU"])
            limit = memory or int(host["Resources"]["memory"])
            processes = {"node": flags(join=_endpoint(first, port), threads=threads, memory=limit)}
            processes["node"] += flags(rack=host["Labels"].get(rack_label) or None, spot=_is_spot(host))
            if address == first:
                processes["coordinator"] = flags(port=port, http_port=http_port)
            actor = _on(address, _Host, num_cpus=threads, max_restarts=-1)
            actors[address] = actor.remote(dir, f"{credentials.name}-{address}", address, files, processes)
        cluster = RayCluster(f"https://{_endpoint(first, http_port)}", credentials, actors, staging)
        _await_nodes(cluster, list(actors.values()), timeout)
        cluster.command("catalogue init")
        return cluster
    except BaseException:
        _stop(actors, credentials)
        raise


class _Host:
    """Keeps one host's processes running. If Ray restarts it, they come back with their data."""

    def __init__(
        self,
        parent: str | None,
        name: str,
        address: str,
        credentials: Mapping[str, bytes],
        processes: Mapping[str, list[str]],
    ) -> None:
        self._dir = Path(parent or tempfile.gettempdir(), name)
        self._credentials = credentials
        self._preparing = threading.Lock()
        self._failure = ""
        self._stopping = threading.Event()
        self._keepers = []
        for role, own in processes.items():
            common = flags(
                dir=self._dir / role, credentials=self._dir, machine=address, bind=address, tls="on"
            )
            argv = [binary(), role, *common, *own]
            self._keepers.append(threading.Thread(target=self._keep, args=(role, argv), daemon=True))
            self._keepers[-1].start()

    def last_words(self) -> str:
        logs = (f"{log}: {log.read_text()[-300:].strip()}" for log in self._dir.glob("*.log"))
        return self._failure or "\n".join(logs)

    def stop(self) -> None:
        self._stopping.set()
        for keeper in self._keepers:
            keeper.join()
        if self._dir.exists():
            shutil.rmtree(self._dir)

    def _keep(self, role: str, argv: list[str]) -> None:
        process = self._start(role, argv)
        while not self._stopping.wait(1):
            # A node that exits with 0 has been drained.
            if process is None or process.poll() not in (None, 0):
                process = self._start(role, argv)
        if process:
            process.kill()
            process.wait()

    def _start(self, role: str, argv: list[str]) -> subprocess.Popen[bytes] | None:
        """Gives nothing while the disk fails. Ray would never restart an actor whose constructor raised."""
        try:
            with self._preparing:
                self._dir.mkdir(mode=0o700, parents=True, exist_ok=True)
                for name, content in self._credentials.items():
                    file = self._dir / name
                    if not file.exists() or file.read_bytes() != content:
                        file.write_bytes(content)
            with open(self._dir / f"{role}.log", "ab") as log:
                self._failure = ""
                return subprocess.Popen([sys.executable, "-c", _TETHER, *argv], stdout=log, stderr=log)
        except OSError as error:
            self._failure = str(error)
            return None


def _on(address: str, code: Any, **options: Any) -> Any:
    # Ray names a resource after each host's address. A host's id changes whenever Ray restarts there.
    placement = {"resources": {f"node:{address}": 0.001}, "scheduling_strategy": "DEFAULT"}
    return ray.remote(code).options(**placement, **options)


def _live_hosts() -> list[dict[str, Any]]:
    return [host for host in ray.nodes() if host["Alive"]]  # type: ignore[no-untyped-call]


def _is_spot(host: Mapping[str, Any]) -> bool:
    return bool(host["Labels"].get("ray.io/market-type", "").lower() == "spot")


def _free_ports(address: str) -> tuple[int, int]:
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    with (
        socket.create_server((address, 0), family=family) as a,
        socket.create_server((address, 0), family=family) as b,
    ):
        return a.getsockname()[1], b.getsockname()[1]


def _endpoint(address: str, port: int) -> str:
    return f"[{address}]:{port}" if ":" in address else f"{address}:{port}"


def _await_nodes(cluster: Cluster, actors: list[Any], timeout: float) -> None:
    deadline = time.monotonic() + timeout
    try:
        ray.get([actor.last_words.remote() for actor in actors], timeout=timeout)
    except ray.exceptions.GetTimeoutError:
        raise Refused(f"Ray did not free the CPUs in {timeout} seconds; ask for fewer with cpus=") from None
    while time.monotonic() < deadline:
        with contextlib.suppress(Unavailable):
            if sum(node["state"] == "up" for node in cluster.status()["nodes"]) == len(actors):
                return
        time.sleep(0.2)
    logs = "\n".join(ray.get([actor.last_words.remote() for actor in actors], timeout=timeout))
    raise Unavailable(f"not every node came up in {timeout} seconds:\n{logs}")


def _stop(actors: dict[str, Any], credentials: Path) -> None:
    if credentials.exists() and ray.is_initialized():
        # A host that is gone cannot answer. One that has just returned does once its actor has started again.
        live = actors.keys() & {host["NodeManagerAddress"] for host in _live_hosts()}
        stops = [actors[address].stop.options(max_task_retries=-1).remote() for address in live]
        ray.wait(stops, num_returns=len(stops), timeout=30)
        for actor in actors.values():
            ray.kill(actor)
    shutil.rmtree(credentials, ignore_errors=True)
