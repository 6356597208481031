"""Nodes have the memory that `estimate` gives for a job which uses a result of a much larger snapshot."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from .rigs import Cluster
from .rigs.sizing import estimated_mib, load_table, restart_with_mib


def pairs(count: int) -> pa.Table:
    """Edges that share no vertex. Their ids are long, so that few rows make a large join."""
    ids = pc.utf8_lpad(pa.array(np.arange(2 * count)).cast(pa.string()), 200, "x")
    return pa.table({"src": ids[:count], "dst": ids[count:]})


def test_the_estimate_suffices_for_a_job_that_uses_a_large_result() -> None:
    cluster = Cluster(3, "--memory", "1GiB", "--failure-timeout", "30s")
    load_table(cluster, "case", pairs(1000))
    load_table(cluster, "large", pairs(500_000))
    cluster.run("submit", "large", cluster.batch({"name": "parts", "algorithm": "cc"}), "--wait")
    uses = {"uses": {"c": cluster.job("parts")["id"]}, "where": "c.component IS NOT NULL"}
    batch = cluster.batch({"name": "known", "algorithm": "kcore"} | uses)
    limit = estimated_mib(cluster, "case", batch)
    restart_with_mib(cluster, limit)
    ran = cluster.attempt("submit", "case", batch, "--wait", seconds=40)
    assert ran.returncode <= 0, f"under the estimate of {limit} MiB: {cluster.job('known')['error']}"
