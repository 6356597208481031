"""A large batch is taken while every node's disk is full, and the coordinator's disk is then lost."""

import os
import random
import shutil

import pytest

from .rigs import SCRATCH, run, until, write_file
from .rigs.loopback import Loopback


@pytest.mark.known_issue("full-disks-write-has-no-tail")
def test_a_large_batch_that_is_taken_while_every_disk_is_full_outlives_the_coordinators_disk() -> None:
    cluster = Loopback()
    coordinator = cluster.start_coordinator(0, "head")
    for machine in "ab":
        (SCRATCH / machine).mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "none", SCRATCH / machine)
        cluster.start_node(machine)
    client = cluster.client(0)
    until("the nodes", lambda: "2 of 2 nodes are up" in client.attempt("status").stdout)
    client.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    for machine in "ab":
        with open(SCRATCH / machine / "filler", "wb") as filler:
            os.write(filler.fileno(), bytes(16 << 20))
    random.seed(1)
    sources = [random.getrandbits(62) for _ in range(30_000)]
    batch = client.batch({"name": "watch", "algorithm": "bfs", "sources": sources, "missing_sources": "skip"})
    if client.attempt("submit", "g", batch, seconds=30).returncode:
        return

    coordinator.kill()
    coordinator.wait()
    shutil.rmtree(SCRATCH / "coordinator-0")
    coordinator = cluster.start_coordinator(0, "head")
    jobs = client.attempt("jobs", seconds=60).stdout
    assert "watch" in jobs, (
        f"the batch is not listed, and the coordinator's exit code is {coordinator.poll()}"
    )
