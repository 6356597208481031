"""A cluster that `phantom up` starts, and the commands and requests that tests send to it."""

import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .waiting import until

ROOT = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("PHANTOM_BIN", ROOT / "target/debug/phantom")).resolve()
SCRATCH = Path("/run/test")
"""The test's folder. It is in memory, and exists only inside the sandbox."""
ENDLESS = {"name": "endless", "algorithm": "pagerank", "iterations": 10**9}


def write_file(contents: str | bytes, suffix=".csv") -> str:
    with tempfile.NamedTemporaryFile(dir=SCRATCH, suffix=suffix, delete=False) as file:
        file.write(contents.encode() if isinstance(contents, str) else contents)
    return file.name


def peak_mib(process: dict) -> int:
    """The most memory that a process of `status` has held, or 0 if it has ended."""
    with suppress(OSError):
        if mark := re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process['pid']}/status").read_text()):
            return int(mark[1]) >> 10
    return 0


def signal_process(process: dict, number: signal.Signals):
    os.kill(process["pid"], number)


def http(url: str, token: str, body: dict | None = None, seconds: float = 60) -> tuple[int, str]:
    """The status and text of the answer to a GET, or to a POST of `body`."""
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        answer = opener.open(request, timeout=seconds)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    return answer.status, answer.read().decode()


class Client:
    """Runs commands as the operator, or as the user whose `token` is given."""

    def __init__(self, environment: dict[str, str]):
        self._environment = environment
        self.prefix: list[str] = []
        """Comes before each command, as to run it on another machine."""

    def start(self, *arguments, token: str | None = None, stderr=None) -> subprocess.Popen:
        environment = os.environ | self._environment | ({"PHANTOM_TOKEN": token} if token else {})
        argv: list[str | Path] = [*self.prefix, BINARY, *map(str, arguments)]
        return subprocess.Popen(argv, env=environment, text=True, stdout=subprocess.PIPE, stderr=stderr)

    def attempt(self, *arguments, token: str | None = None, seconds: float | None = None):
        """Runs a command that may fail. Its `returncode` is negative if it did not end in time."""
        command = self.start(*arguments, token=token, stderr=subprocess.PIPE)
        try:
            said = command.communicate(timeout=seconds)
        except subprocess.TimeoutExpired:
            command.kill()
            said = command.communicate()
        return subprocess.CompletedProcess(arguments, command.returncode, *said)

    def run(self, *arguments, token: str | None = None) -> str:
        ran = self.attempt(*arguments, token=token)
        if ran.returncode:
            raise RuntimeError(f"`{arguments[0]}` failed: {ran.stderr[-300:]}")
        return ran.stdout

    def json(self, *arguments, token: str | None = None):
        return json.loads(self.run(*arguments, "--json", token=token))

    def batch(self, *jobs: dict) -> str:
        return write_file("".join(f"{json.dumps(job)}\n" for job in jobs), ".jsonl")

    def user(self, name: str) -> str:
        """Gives a new user's token. They may use every snapshot."""
        self.json("grant", "*", "--user", name)
        return self.json("token", "issue", name)["token"]

    def status(self) -> dict:
        return self.json("status")

    def nodes(self) -> list[dict]:
        return self.status()["nodes"]

    def jobs(self) -> list[dict]:
        return self.json("jobs")

    def job(self, name: str) -> dict:
        """The latest job of that name."""
        return max((job for job in self.jobs() if job["name"] == name), key=lambda job: job["id"])

    def ended(self, name: str) -> dict | None:
        job = self.job(name)
        return None if job["state"] in ("queued", "running") else job


class Cluster(Client):
    def __init__(self, nodes: int, *flags, threads=1):
        self.folder = Path(tempfile.mkdtemp(dir=SCRATCH)) / "cluster"
        super().__init__({"PHANTOM_CLUSTER": str(self.folder)})
        self.run("up", "--dir", self.folder, "--nodes", nodes, "--threads", threads, *flags)
        self.operator = (self.folder / "credentials/token").read_text().strip()

    def coordinator(self) -> dict:
        return self.status()["coordinators"][0]

    def request(self, path: str, token: str, body: dict | None = None) -> tuple[int, dict]:
        status, text = http(self.coordinator()["url"] + path, token, body)
        return status, json.loads(text)

    def stored_bytes(self, token: str) -> int:
        """What counts against a user's quota."""
        _, quotas = self.request("/v1/quotas", token)
        return quotas[0]["used"]["stored_bytes"]

    def logged(self, text: str) -> int:
        """How often the coordinators have logged this."""
        return sum(log.read_text().count(text) for log in self.folder.glob("logs/coordinator*"))

    @contextmanager
    def holding_up_loads(self) -> Iterator[None]:
        """Meanwhile a load on two nodes can begin but not end, since one of them is stopped."""
        node = self.nodes()[-1]
        signal_process(node, signal.SIGSTOP)
        yield
        signal_process(node, signal.SIGCONT)

    def kill(self, process: dict, number=signal.SIGKILL):
        signal_process(process, number)
        until("a process to end", lambda: not Path(f"/proc/{process['pid']}").exists(), step=0.02)

    def revive(self, process: dict):
        """Starts a process again as a supervisor would, with the command that `status` gave for it."""
        with open(self.folder / "logs/revived.log", "a") as log:
            child = subprocess.Popen(process["command"], stdout=log, stderr=log, start_new_session=True)
        # A thread reaps it, so that `kill` sees it end.
        threading.Thread(target=child.wait, daemon=True).start()

    def restart_coordinator(self):
        coordinator = self.coordinator()
        self.kill(coordinator)
        self.revive(coordinator)

    def restart_node(self, number: int, by=signal.SIGKILL):
        """Ends a node, and starts it again once the leader has missed it."""
        node = self.nodes()[number]
        self.kill(node, by)
        until("a node to be missed", lambda: self.nodes()[number]["state"] != "up")
        self.revive(node)
        until("a node to return", lambda: self.nodes()[number]["state"] == "up")
