"""A batch that is done is repeated on full disks, before and after a restart of the coordinator."""

import os

import pytest

from .rigs import SCRATCH, run, until, write_file
from .rigs.loopback import Loopback


@pytest.mark.known_issue("full-disks-refuse-repeat-of-done-batch")
def test_the_next_leader_answers_the_repeat_too() -> None:
    cluster = Loopback()
    coordinator = cluster.start_coordinator(0, "head")
    for machine in "abc":
        (SCRATCH / machine).mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "none", SCRATCH / machine)
        cluster.start_node(machine)
    client = cluster.client(0)
    until("the nodes", lambda: "3 of 3 nodes are up" in client.attempt("status").stdout)
    load = ["load", "g", "--edges", write_file("src,dst\n1,2\n")]
    submit = ["submit", "g", client.batch({"name": "early", "algorithm": "cc"}), "--key", "early", "--wait"]
    client.run(*load)
    client.run(*submit)
    for machine in "abc":
        with open(SCRATCH / machine / "filler", "wb") as filler:
            os.write(filler.fileno(), bytes(16 << 20))
    client.run(*submit)
    client.run(*load)

    coordinator.terminate()
    coordinator.wait()
    cluster.start_coordinator(0, "head")
    until("the nodes to return", lambda: "3 of 3 nodes are up" in client.attempt("status").stdout)
    assert client.attempt(*submit, seconds=30).returncode == 0, "the repeat was not answered in 30 s"
