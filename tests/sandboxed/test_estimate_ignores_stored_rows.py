"""Nodes have the memory that `estimate` gives for a job which reads 30 payments for each pair of accounts."""

import numpy as np
import pyarrow as pa

from .rigs import Cluster
from .rigs.sizing import SPREAD, estimated_mib, load_table, restart_with_mib


def test_the_estimate_admits_a_job_that_reads_stored_rows() -> None:
    cluster = Cluster(3, "--memory", "512MiB", "--failure-timeout", "30s")
    src = np.repeat(np.arange(100_000) // 5, 30)
    dst = np.repeat(np.random.default_rng(1).integers(0, 20_000, 100_000), 30)
    edges = pa.table({"src": src, "dst": dst, "ts": np.arange(len(src))})
    load_table(cluster, "g", edges, "--edge-columns", "ts")
    batch = cluster.batch(SPREAD)
    limit = estimated_mib(cluster, "g", batch)
    restart_with_mib(cluster, limit)
    ran = cluster.attempt("submit", "g", batch, "--wait", seconds=40)
    assert ran.returncode <= 0, f"under the estimate of {limit} MiB: {cluster.job('spread')['error']}"
