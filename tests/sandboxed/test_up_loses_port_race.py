"""`up` starts a cluster on free ports, even if another program holds one of its choice for a moment."""

import json
import os
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from .rigs import SCRATCH, Client, until

RENAMES = "?rename,?renameat,renameat2"


@pytest.mark.needs("strace")
def test_up_succeeds_when_its_port_was_taken_for_a_moment() -> None:
    plan = SCRATCH / "cluster/cluster.json"
    log = SCRATCH / "cluster/logs/coordinator-0.log"
    trace = SCRATCH / "trace"
    client = Client({})
    # `up` is stopped as it puts its plan in place, which is between its choice of ports and their use.
    client.prefix = [
        "strace",
        "-Df",
        "-bexecve",
        f"-o{trace}",
        f"-P{plan}",
        f"-einject={RENAMES}:signal=STOP",
    ]
    up = client.start("up", "--dir", plan.parent, "--nodes", 2, "--threads", 1, stderr=subprocess.PIPE)
    until("the choice of ports", lambda: has(trace, "stopped by SIGSTOP"))
    port = json.loads(plan.read_text())["coordinators"][0]["clients"]
    with socket.create_server(("127.0.0.1", port)):
        os.kill(up.pid, signal.SIGCONT)
        until("the port to be missed", lambda: up.poll() is not None or has(log, "in use"), 30)
    assert up.wait() == 0, f"`up` exits with {up.returncode}: {up.communicate()[1][-200:]}"


def has(file: Path, text: str) -> bool:
    return file.exists() and text in file.read_text()
