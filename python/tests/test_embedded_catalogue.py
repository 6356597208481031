"""The open bugs of a cluster whose catalogue is only in its coordinator's folder."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest

import phantom


def known_issue(record: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(raises=AssertionError, reason=f"journal/bugs/{record}.md")


def start_and_list(processes: list[dict[str, Any]], folder: Path) -> subprocess.CompletedProcess[str]:
    """Starts these processes of a stopped cluster, and asks it for its snapshots."""
    for process in processes:
        subprocess.Popen(process["command"])
    time.sleep(2)  # A command soon gives up on a cluster that has never answered.
    graphs = ["timeout", "40", "phantom", "graphs", "--cluster", str(folder)]
    return subprocess.run(graphs, capture_output=True, text=True)


@pytest.fixture
def folder(tmp_path):
    """The folder of a running cluster of four machines."""
    phantom.command("up", dir=tmp_path, nodes=4, threads=1)
    yield tmp_path
    phantom.command("down", dir=tmp_path)


@known_issue("embedded-catalogue-has-one-disk")
def test_a_snapshot_outlives_the_disk_of_the_coordinator(folder):
    cluster = phantom.connect(folder)
    cluster.load("latest", 1000, model="rmat")
    status = cluster.status()
    [coordinator] = status["coordinators"]
    phantom.command("down", dir=folder)

    shutil.rmtree(Path(coordinator["dir"]) / "catalogue")
    assert "latest" in start_and_list([coordinator, *status["nodes"]], folder).stdout


@known_issue("half-vouch-for-old-embedded-catalogue")
def test_an_old_catalogue_is_not_served_to_the_half_that_missed_its_last_writes(folder):
    cluster = phantom.connect(folder)
    status = cluster.status()
    coordinator, absent = status["coordinators"][0], status["nodes"][:2]
    catalogue = Path(coordinator["dir"]) / "catalogue"
    cluster.load("earlier", 1000, model="rmat")
    # The copy must be from before the coordinator learns of the loss.
    os.kill(coordinator["pid"], signal.SIGSTOP)
    for node in absent:
        os.kill(node["pid"], signal.SIGKILL)
    shutil.copytree(catalogue, folder / "old")
    os.kill(coordinator["pid"], signal.SIGCONT)
    cluster.load("latest", 1000, model="rmat")
    phantom.command("down", dir=folder)

    shutil.copytree(folder / "old", catalogue, dirs_exist_ok=True)
    listing = start_and_list([coordinator, *absent], folder)
    assert listing.returncode or "latest" in listing.stdout, "a confirmed load is forgotten in silence"
