"""A node is drained after a backup, which is then restored into an empty folder."""

import shutil

from .rigs import SCRATCH, until, write_file
from .rigs.loopback import Loopback


def test_a_node_that_was_drained_since_the_backup_leaves_again() -> None:
    cluster = Loopback()
    coordinator = cluster.start_coordinator(0, "head")
    nodes = {machine: cluster.start_node(machine) for machine in "abc"}
    client = cluster.client(0)
    until("the nodes", lambda: "3 of 3 nodes are up" in client.attempt("status").stdout)
    client.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    client.run("catalogue", "backup", SCRATCH / "backup")
    client.run("drain", "c", "--wait")
    until("the node's exit", lambda: nodes["c"].poll() == 0)

    coordinator.kill()
    coordinator.wait()
    shutil.rmtree(SCRATCH / "coordinator-0")
    client.run("catalogue", "restore", SCRATCH / "backup", "--dir", SCRATCH / "coordinator-0")
    cluster.start_coordinator(0, "head")
    restarted = cluster.start_node("c")
    until("its second exit", lambda: restarted.poll() == 0)
    assert client.json("status")["drained"] == ["c"]
