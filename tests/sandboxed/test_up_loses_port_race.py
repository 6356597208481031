"""`up` starts a cluster on free ports, even if another program holds one of its choice for a moment."""

import json
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

from .rigs import SCRATCH, Client, require, until, wait_for


def up_after_a_lost_race(folder: Path) -> subprocess.Popen | None:
    """Takes the coordinator's port between its choice and its use. Gives `None` if it came too late."""
    up = Client({}).start("up", "--dir", folder, "--nodes", 2, "--threads", 1, stderr=subprocess.PIPE)
    plan = folder / "cluster.json"
    log = folder / "logs/coordinator-0.log"
    until("the choice of ports", plan.exists, step=0)
    port = json.loads(plan.read_text())["coordinators"][0]["clients"]
    with suppress(OSError), socket.create_server(("127.0.0.1", port)):
        wait_for(lambda: up.poll() is not None or (log.exists() and "in use" in log.read_text()), 30, step=0)
        return up
    return None


def test_up_succeeds_when_its_port_was_taken_for_a_moment():
    races = 0
    for attempt in range(5):
        if up := up_after_a_lost_race(SCRATCH / f"cluster-{attempt}"):
            races += 1
            _, said = up.communicate()
            assert up.returncode == 0, f"`up` exits with {up.returncode}: {said[-200:]}"
    require(races, "the coordinator always had the port first")
