"""Machines whose links a test may slow down with `throttled`, and a watch on a command that uses them."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

import boto3
from audit.testbed.network import throttled

from .cluster import BINARY, Client, http
from .machines import CREDENTIALS, NODE_PORT, Machine
from .waiting import until, wait_for

# Each test has a process of its own, so this counts from the test's start.
_WATCH_UNTIL = time.monotonic() + 140


def answers(url: str) -> bool:
    with suppress(OSError):
        return http(url, "", seconds=10)[0] == 200
    return False


class LinkedCluster(Client):
    """One coordinator and some nodes, each on a machine of its own."""

    def __init__(self, workers: int) -> None:
        self.head = Machine("head", 1)
        self.workers = [Machine(f"work{number}", 2 + number) for number in range(workers)]
        subprocess.run([BINARY, "credentials", "--out", CREDENTIALS], check=True)
        url = f"http://{self.head.address}:7400"
        super().__init__({"PHANTOM_CLUSTER": url, "PHANTOM_TOKEN_FILE": str(CREDENTIALS / "token")})
        self.head.start_phantom("coordinator")
        for worker in self.workers:
            join = ["--join", f"{self.head.address}:7401", "--port", NODE_PORT]
            worker.start_phantom("node", *join, "--threads", 1, "--memory", "1GiB")
        until("the nodes", lambda: self._nodes_up() == workers, seconds=120, step=0.5)
        self.run("catalogue", "init")

    @contextmanager
    def throttled_workers(self, mbit: int) -> Iterator[None]:
        with ExitStack() as links:
            for worker in self.workers:
                links.enter_context(throttled(worker.name, mbit))
            yield

    def _nodes_up(self) -> int:
        status = self.attempt("status", "--json", seconds=30)
        nodes = [] if status.returncode else json.loads(status.stdout)["nodes"]
        return sum(node["state"] == "up" for node in nodes)


def start_s3(machine: Machine) -> Any:
    """Serves the empty bucket `lake` there, points later processes at it, and gives a client."""
    machine.start(sys.executable, "-m", "moto.server", "--host", machine.address, "--port", 5000)
    url = f"http://{machine.address}:5000"
    os.environ.update(AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret", AWS_DEFAULT_REGION="us-east-1")
    os.environ["AWS_ENDPOINT_URL"] = url
    os.environ["NO_PROXY"] = os.environ["no_proxy"] = f"{machine.address},127.0.0.1,localhost"
    until("the S3 server", lambda: answers(f"{url}/moto-api/"), seconds=120)
    s3 = boto3.client("s3", endpoint_url=url)
    s3.create_bucket(Bucket="lake")
    return s3


def carried(machine: Machine | None = None) -> int:
    """The bytes that have crossed a machine's link, or any link, either way."""
    links = json.loads(subprocess.check_output(["ip", "-json", "-stats", "link", "show", "type", "veth"]))
    chosen = [link for link in links if not machine or link["ifname"] == machine.name]
    return sum(link["stats64"][way]["bytes"] for link in chosen for way in ("rx", "tx"))


def sent_twice(machine: Machine, size: int) -> Callable[[], str]:
    """A symptom: from now on, the link carries more than twice the bytes that are needed."""
    before = carried(machine)

    def symptom() -> str:
        sent = carried(machine) - before
        return f"{sent / 1e6:.1f} MB were sent for {size / 1e6:.1f}" if sent > 2 * size else ""

    return symptom


def trouble(client: Client, *arguments: object, symptom: Callable[[], str] = lambda: "") -> str:
    """Runs a command, and gives its error or a `symptom` that showed while it ran.

    Gives nothing if it succeeds, or if the test's time runs out while bytes still move, as on a busy host.
    """
    with open("command.err", "w+") as errors:
        command = client.start(*arguments, stderr=errors)
        seen = wait_for(
            lambda: command.poll() is not None or symptom(), _WATCH_UNTIL - time.monotonic(), step=1
        )
        if not seen:
            before = carried()
            if not wait_for(lambda: command.poll() is not None or carried() > before + 1e6, 40, step=1):
                return "it neither ends nor moves any bytes"
        if command.poll() is None:
            return seen or ""
        errors.seek(0)
        return f"it ended with {command.returncode}: {errors.read()[-250:]}" if command.returncode else ""
