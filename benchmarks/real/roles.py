"""What one machine does in one night: it runs a node and watches it, and may be the head or be lost."""

import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from .night import LONGEST_COMMAND, Client

# Each night has two ports of its own from here on, so a machine that is behind cannot join the wrong one.
FIRST_PORT = 7400
SAMPLE_SECONDS = 0.2


class Machine:
    def __init__(self, args, number, night, binary):
        self.args = args
        self.number = number
        self.night = night
        self.binary = binary
        self.size = int(night.machines or len(args.addresses))
        # The first machine may be lost, so it is the head only if it is alone.
        self.head = 1 + number % (self.size - 1) if self.size > 1 else 0
        self.http_port = FIRST_PORT + 2 * number
        self.port = self.http_port + 1
        self.client = Client(binary, f"http://{args.addresses[self.head]}:{self.http_port}", args.credentials)

    def take_part(self):
        if self.args.rank == self.head:
            flags = [
                "--port",
                self.port,
                "--http-port",
                self.http_port,
                *["--single-copy"] * (self.size == 1),
            ]
            with self.process("coordinator", flags), self.node():
                self.lead()
        elif self.args.rank < self.size:
            self.wait_until(self.is_head_up)
            with self.node():
                self.wait_until(lambda: not self.is_head_up())

    def lead(self):
        graph = self.args.data / self.night.graph
        name = f"night-{self.number:03}"
        record = {
            "number": self.number,
            "night": self.night.text,
            "graph": self.night.graph,
            "machines": self.size,
        }
        try:
            self.wait_until(self.is_head_up)
            self.client.wait_for(self.size)
            self.client.found_cluster()
            if self.night.jobs == "0":
                record |= self.client.load(graph)
            else:
                record |= self.client.run_night(self.night, graph, self.args.scratch)
                answers = (self.args.answers or self.args.data) / name
                self.client.download_sample(
                    self.args.scratch / "jobs.jsonl", self.args.sample, self.number, answers
                )
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            record["error"] = str(error)
        (self.args.out / f"{name}.json").write_text(json.dumps(record))
        seconds = [
            round(record[phase][1] - record[phase][0], 1) for phase in ("load", "batch") if phase in record
        ]
        print(self.night.text, *seconds, record.get("error", ""), flush=True)

    @contextmanager
    def process(self, role, flags):
        folder = self.args.scratch / role
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        rank = self.args.rank
        identity = ["--machine", f"machine-{rank:03}", "--advertise", self.args.addresses[rank]]
        common = [
            "--dir",
            folder,
            "--credentials",
            self.args.credentials,
            "--bind",
            "0.0.0.0",
            "--tls",
            "off",
        ]
        with open(self.args.out / f"{role}-{self.number:03}.log", "w") as log:
            process = subprocess.Popen(
                list(map(str, [self.binary, role, *common, *identity, *flags])), stderr=log
            )
        try:
            yield process
        finally:
            process.kill()
            process.wait()
            shutil.rmtree(folder, ignore_errors=True)

    @contextmanager
    def node(self):
        memory = ["--memory", self.night.memory] if self.night.memory else []
        is_over = threading.Event()
        with self.process(
            "node", ["--join", f"{self.args.addresses[self.head]}:{self.port}", *memory]
        ) as node:
            watcher = threading.Thread(target=self.watch, args=(node, is_over))
            watcher.start()
            if self.night.lose and self.args.rank == 0:
                threading.Thread(target=self.fall_silent, args=(node, is_over), daemon=True).start()
            try:
                yield
            finally:
                is_over.set()
                watcher.join()

    def watch(self, node, is_over):
        """Samples the clock, the node's time and peak memory, and the machine's times and bytes sent."""
        samples = []
        tick = os.sysconf("SC_CLK_TCK")
        while not is_over.wait(SAMPLE_SECONDS) and node.poll() is None:
            times = Path(f"/proc/{node.pid}/stat").read_text().rsplit(")")[-1].split()[11:13]
            status = Path(f"/proc/{node.pid}/status").read_text()
            peak = next(
                (int(line.split()[1]) << 10 for line in status.splitlines() if line.startswith("VmHWM")), 0
            )
            user, nice, system, _, _, hard, soft, stolen = map(
                int, Path("/proc/stat").read_text().split()[1:9]
            )
            busy = user + nice + system + hard + soft
            own = sum(map(int, times))
            samples.append([time.time(), own / tick, peak, busy / tick, stolen / tick, bytes_sent()])
        usage = {"number": self.number, "cores": len(os.sched_getaffinity(0)), "samples": samples}
        (self.args.out / f"usage-{self.number:03}.json").write_text(json.dumps(usage))

    def fall_silent(self, node, is_over):
        """Stops the node without closing its connections, which is how a destroyed machine looks."""
        phase, seconds = self.night.lose.split("@")
        if phase == "batch":
            self.wait_until(lambda: self.client.ask("graphs"))
        else:
            self.client.wait_for(self.size)
        if not is_over.wait(float(seconds)):
            node.send_signal(signal.SIGSTOP)

    def is_head_up(self):
        try:
            socket.create_connection((self.args.addresses[self.head], self.http_port), timeout=30).close()
            return True
        except OSError:
            return False

    @staticmethod
    def wait_until(condition):
        deadline = time.time() + 2 * LONGEST_COMMAND
        while not condition():
            if time.time() > deadline:
                raise SystemExit("the other machines are not running the same nights")
            time.sleep(0.2)


def bytes_sent():
    """What the machine's busiest interface has sent. A tunnel's bytes also count on the one beneath it."""
    interfaces = [
        line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ]
    return max((int(counts[9]) for counts in interfaces if counts[0] != "lo"), default=0)
