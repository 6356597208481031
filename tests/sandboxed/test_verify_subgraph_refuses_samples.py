"""`verify --subgraph` accepts a right answer, or says that it cannot check such a job."""

import random

from .rigs import SCRATCH, Cluster, write_file

VERTICES = 1000


def test_verifying_a_subgraph_finds_no_fault_in_right_sampled_betweenness():
    dice = random.Random(1)
    edges = "".join(f"a{dice.randrange(VERTICES)},a{dice.randrange(VERTICES)}\n" for _ in range(8 * VERTICES))
    vertices = "".join(f"a{v},{v % 2}\n" for v in range(VERTICES))
    tables = ["--edges", write_file(f"src,dst\n{edges}"), "--vertices", write_file(f"id,risk\n{vertices}")]
    cluster = Cluster(2)
    cluster.run("load", "g", *tables)
    job = {"name": "brokers", "algorithm": "betweenness", "samples": 5, "seed": 1, "where": "risk = 1"}
    batch = cluster.batch(job)
    cluster.run("submit", "g", batch, "--out", SCRATCH / "results")
    verify = ["verify", batch, "--results", SCRATCH / "results", *tables]
    cluster.run(*verify)

    partial = cluster.attempt(*verify, "--subgraph")
    assert partial.returncode == 0 or 'vertex "' not in partial.stderr, partial.stderr[-200:]

    # The ranks do not matter if every vertex is sampled.
    batch = cluster.batch({**job, "samples": VERTICES})
    cluster.run("submit", "g", batch, "--out", SCRATCH / "all")
    partial = cluster.attempt("verify", batch, "--results", SCRATCH / "all", *tables, "--subgraph")
    assert partial.returncode == 0, partial.stderr[-200:]
