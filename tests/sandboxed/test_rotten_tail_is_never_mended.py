"""A bit rots in the only tail that is not on the coordinator's machine, long before that machine is lost."""

import os
import shutil
import time

import pytest

from .rigs import SCRATCH, until, wait_for, write_file
from .rigs.loopback import Loopback


@pytest.mark.slow
@pytest.mark.known_issue("rotten-tail-is-never-mended")
def test_a_job_that_is_done_after_a_tail_has_rotted_outlives_the_coordinators_machine() -> None:
    cluster = Loopback()
    doomed = [cluster.start_coordinator(0, "a"), cluster.start_node("a")]
    cluster.start_node("b")
    client = cluster.client(0)
    until("the nodes", lambda: "2 of 2 nodes are up" in client.attempt("status").stdout)
    client.run("load", "g", "--edges", write_file("src,dst\n1,2\n2,3\n"))
    batch = client.batch({"name": "parts", "algorithm": "cc"})
    client.run("submit", "g", batch, "--wait")

    with open(SCRATCH / "b/data/tail", "r+b", buffering=0) as tail:
        middle = tail.seek(0, os.SEEK_END) // 2
        os.pwrite(tail.fileno(), bytes(byte ^ 1 for byte in os.pread(tail.fileno(), 1, middle)), middle)
    # That is time for a scrub.
    time.sleep(30)
    later = client.json("submit", "g", batch, "--wait")["jobs"][0]["id"]

    for process in doomed:
        process.kill()
        process.wait()
    for folder in ("coordinator-0", "a"):
        shutil.rmtree(SCRATCH / folder)
    coordinator = cluster.start_coordinator(0, "a")
    cluster.start_node("a")
    is_read = wait_for(
        lambda: client.attempt("result", later, "--ids", 3, seconds=10).returncode == 0, 50, step=2
    )
    assert is_read, f"the result cannot be read, and the coordinator's exit code is {coordinator.poll()}"
