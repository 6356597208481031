"""The long night's cluster, in racks, and with processes that can be lost, restarted and added."""

import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterable
from pathlib import Path

from ..long_night.cluster import START_SECONDS, Cluster, Costs, Shape, core_seconds

RACKS = 4
HEAD = "head"


class Fleet(Cluster):
    """The cores are divided into `places`, of which the first `shape.nodes` have a node from the start."""

    def __init__(self, binary: Path, folder: Path, shape: Shape, places: int, loss: signal.Signals) -> None:
        self.places = places
        self.loss = loss
        self.commands: dict[str, tuple[list[str], dict[str, str]]] = {}
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.core_seconds_of_ended = 0.0
        self.restarting = threading.Lock()
        super().__init__(binary, folder, shape)

    def machines(self) -> list[str]:
        return [name for name in self.commands if name != HEAD]

    def send(self, names: Iterable[str], number: signal.Signals) -> None:
        """A process that this ends is not reaped, so its costs can still be read."""
        for name in names:
            os.kill(self.running[name].pid, number)

    def lose(self, names: list[str]) -> None:
        self.send(names, self.loss)

    def restart(self, name: str, how: signal.Signals, after: float = 0) -> None:
        process = self.running[name]
        self.send([name], how)
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        time.sleep(after)
        with self.restarting:
            self.core_seconds_of_ended += core_seconds(Path(f"/proc/{process.pid}/stat").read_text())
            self.processes.remove(process)
            process.wait()
            self._launch(name)

    def costs(self) -> Costs:
        with self.restarting:
            costs = super().costs()
            costs.core_seconds += self.core_seconds_of_ended
        return costs

    def logged(self, text: str) -> int:
        """How often the coordinator has logged this."""
        return (self.folder / f"{HEAD}.log").read_text().count(text)

    def await_return(self, name: str) -> None:
        """Waits until this process's present life and all other nodes are up, as an operator would."""
        deadline = time.monotonic() + START_SECONDS
        while time.monotonic() < deadline:
            up = {node["pid"] for node in self.ask("status")["nodes"] if node["state"] == "up"}
            if up == {self.running[machine].pid for machine in self.machines()}:
                return
            time.sleep(0.2)
        raise RuntimeError(f"the cluster was not whole {START_SECONDS} s after {name} was restarted")

    def add_spot_nodes(self) -> None:
        names = [f"machine-{number}" for number in range(self.shape.nodes, self.places)]
        size = [f"--threads={self.shape.threads}", f"--memory={self.shape.memory}"]
        for name in names:
            self._start([], "node", name, ["--spot", "--join=127.0.0.1:7401", *size], {})

    def _start(
        self, prefix: list[str], role: str, name: str, flags: list[str], extra: dict[str, str]
    ) -> None:
        command = [*prefix, str(self.binary), role, f"--name={name}", f"--machine={name}", "--tls=on", *flags]
        command += [f"--dir={self.folder / name}", f"--credentials={self.folder / 'keys'}"]
        if name != HEAD:
            place = len(self.machines())
            command = ["taskset", "--cpu-list", self._cores(place), *command]
            command.append(f"--rack=rack-{place * RACKS // self.shape.nodes}")
        self.commands[name] = (command, extra)
        self._launch(name)

    def _cores(self, place: int) -> str:
        cores = sorted(os.sched_getaffinity(0))
        first = place * len(cores) // self.places
        return ",".join(map(str, cores[first:][: max(1, len(cores) // self.places)]))

    def _launch(self, name: str) -> None:
        command, extra = self.commands[name]
        with (self.folder / f"{name}.log").open("a") as log:
            self.running[name] = subprocess.Popen(command, stderr=log, env=os.environ | extra)
        self.processes.append(self.running[name])
