"""No node passes its `--memory` when a pass resumes.

The graph is a ring with many leaves, so that each lane has a vertex in another level.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from .rigs import SCRATCH, Cluster, peak_mib, require, until

VERTICES = 8_000_000
RING = 200
LIMIT = 3300


@pytest.mark.xfail(reason="resuming betweenness lists all members of its levels, outside its footprint")
@pytest.mark.slow
def test_betweenness_resumes_within_the_memory_that_it_ran_in():
    cluster = Cluster(1, "--memory", f"{LIMIT}MiB", threads=2)
    vertices = np.arange(VERTICES)
    edges = {"src": vertices % RING, "dst": np.where(vertices < RING, (vertices + 1) % RING, vertices)}
    pq.write_table(pa.table(edges), SCRATCH / "edges.parquet")
    cluster.run("load", "g", "--edges", SCRATCH / "edges.parquet")
    batch = cluster.batch({"name": "deep", "algorithm": "betweenness", "sources": list(range(0, 192, 12))})
    cluster.run("submit", "g", batch, "--checkpoint-every", RING - 1)
    (node,) = cluster.nodes()

    until("a checkpoint", lambda: cluster.job("deep")["checkpointed_superstep"], seconds=120)
    before = peak_mib(node)
    cluster.restart_coordinator()
    until("the job to end", lambda: peak_mib(node) > LIMIT or cluster.ended("deep"), seconds=120, step=0.5)

    job = cluster.job("deep")
    assert peak_mib(node) <= LIMIT, f"the peak rose from {before} MiB to {peak_mib(node)}, of {LIMIT}"
    assert job["state"] == "done", f"the job failed: {job['error']}"
    require(any(job["resumed_from"]), "the job did not resume from a checkpoint")
