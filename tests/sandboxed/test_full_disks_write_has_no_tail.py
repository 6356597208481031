"""A large batch is submitted while every node's disk is full, and the coordinator's disk is then lost."""

import os
import random
import shutil

from .rigs import SCRATCH, run, until, write_file
from .rigs.loopback import Loopback


def test_a_large_batch_waits_while_every_disk_is_full_and_nothing_confirmed_is_lost() -> None:
    cluster = Loopback()
    coordinator = cluster.start_coordinator(0, "head")
    for machine in "ab":
        (SCRATCH / machine).mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "none", SCRATCH / machine)
        cluster.start_node(machine)
    client = cluster.client(0)
    until("the nodes", lambda: "2 of 2 nodes are up" in client.attempt("status").stdout)
    for name in ("old", "g"):
        client.run("load", name, "--edges", write_file("src,dst\n1,2\n"))
    client.user("ann")
    early = ["submit", "g", client.batch({"name": "early", "algorithm": "cc"}), "--key", "early", "--wait"]
    client.run(*early)
    for machine in "ab":
        with open(SCRATCH / machine / "filler", "wb") as filler:
            os.write(filler.fileno(), bytes(16 << 20))
    random.seed(1)
    sources = [1] + [random.getrandbits(62) for _ in range(30_000)]
    batch = client.batch({"name": "watch", "algorithm": "bfs", "sources": sources, "missing_sources": "skip"})
    assert client.attempt("submit", "g", batch, seconds=10).returncode, "no node can have kept the batch"
    client.run("rm", "--graph", "old")

    coordinator.kill()
    coordinator.wait()
    shutil.rmtree(SCRATCH / "coordinator-0")
    cluster.start_coordinator(0, "head")
    assert [graph["name"] for graph in client.json("graphs")] == ["g"]
    client.run(*early)
    client.run("token", "issue", "ann")

    for machine in "ab":
        (SCRATCH / machine / "filler").unlink()
    client.run("submit", "g", batch, "--wait")
