"""A job that was admitted fits, and no node passes its `--memory`.

The largest hub is a star beside a random graph, so the search from it misses the giant component, and
all of that is left to be joined across nodes. `--mirroring none` only keeps the case small.
"""

import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from .rigs import SCRATCH, Cluster, peak_mib, require

VERTICES = 3_000_000
EDGES = 12_000_000
LEAVES = 1000


@pytest.mark.xfail(reason="joining components takes several times what is reserved for it")
def test_components_fit_the_memory_that_admitted_them():
    cluster = Cluster(12, "--memory", "400MiB", "--failure-timeout", "30s", threads=2)
    src, dst = np.random.default_rng(1).integers(0, VERTICES, (2, EDGES))
    edges = {"src": np.r_[src, np.full(LEAVES, -1)], "dst": np.r_[dst, -2 - np.arange(LEAVES)]}
    pq.write_table(pa.table(edges), SCRATCH / "edges.parquet")
    cluster.run("load", "g", "--edges", SCRATCH / "edges.parquet", "--mirroring", "none")
    batch = cluster.batch({"name": "components", "algorithm": "cc"})
    limit = cluster.json("estimate", "g", "--jobs", batch)["limit_bytes"] >> 20

    # A refusal before the job starts names a figure, which is fair. So the job is given that much.
    for _ in range(3):
        cluster.restart_with_memory(limit)
        cluster.attempt("submit", "g", batch, "--wait")
        job = cluster.job("components")
        refusal = re.search(r"it needs (\d+) MiB of memory on each", job["error"] or "")
        if not refusal:
            break
        limit = int(refusal[1])
    require(not refusal and job["state"] in ("done", "failed"), f"the job is {job['state']}: {job['error']}")

    peak = max(map(peak_mib, cluster.nodes()))
    assert peak <= limit, f"a node held {peak} MiB of {limit}, and the job is {job['state']}"
    assert job["state"] == "done", f"the job was admitted with {limit} MiB, and failed: {job['error']}"
