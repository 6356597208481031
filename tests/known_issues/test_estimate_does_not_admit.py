"""`estimate` gives the `--memory` that admits a job, even on a graph that has no hubs."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from .rigs import SCRATCH, Cluster, require


@pytest.mark.xfail(reason="`estimate` counts too few message slots for a graph without hubs")
def test_the_estimated_memory_admits_the_job():
    cluster = Cluster(16, "--memory", "250MiB", "--failure-timeout", "30s")
    src, dst = np.random.default_rng(1).integers(0, 4_000_000, (2, 24_000_000))
    pq.write_table(pa.table({"src": src, "dst": dst}), SCRATCH / "edges.parquet")
    cluster.run("load", "g", "--edges", SCRATCH / "edges.parquet")
    batch = cluster.batch({"name": "components", "algorithm": "cc"})
    limit = cluster.json("estimate", "g", "--jobs", batch)["limit_bytes"] >> 20

    cluster.restart_with_memory(limit)
    cluster.attempt("submit", "g", batch, "--wait")
    job = cluster.job("components")
    assert "does not fit" not in (job["error"] or ""), f"with the estimate's {limit} MiB, {job['error']}"
    require(job["state"] == "done", f"the job is {job['state']}: {job['error']}")
