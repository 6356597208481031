"""Many tiny shares of rank meet at one vertex, and all of them have been rounded the same way."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from .rigs import SCRATCH, Cluster
from .rigs.sizing import load_table

PATHS = 100_000
VERTICES = 2 + 3 * PATHS
DAMPING = 0.025
SHARE = DAMPING**3 / 2 / PATHS
FIRST, SECOND, THIRD = (2 + step * PATHS + np.arange(PATHS) for step in range(3))


def ranks(cluster: Cluster, name: str, is_joined: NDArray[np.bool_]) -> NDArray[np.float64]:
    """Paths lead from vertex 0 to THIRD, and those that are joined also branch off to vertex 1."""
    # The job leaves these edges out. They keep the load from placing each path on one node.
    noise = np.random.default_rng(1).integers(2, VERTICES, (2, 15 * PATHS))
    edges = {
        "src": np.r_[np.zeros(PATHS, int), FIRST, SECOND, SECOND, noise[0]],
        "dst": np.r_[FIRST, SECOND, THIRD, np.ones(PATHS, int), noise[1]],
        "kept": np.r_[np.ones(3 * PATHS, int), is_joined, np.zeros_like(noise[0])],
    }
    load_table(cluster, name, pa.table(edges), "--edge-columns", "kept")
    job = {"name": name, "algorithm": "pagerank", "sources": [0], "edge_where": "kept = 1"}
    batch = cluster.batch(job | {"damping": DAMPING, "iterations": 3})
    cluster.run("submit", name, batch, "--wait", "--out", SCRATCH / name)
    table = pq.read_table(SCRATCH / name / name)
    by_id = np.zeros(VERTICES)
    by_id[table["id"].to_numpy()] = table["rank"].to_numpy()
    return by_id


def test_a_rank_is_right_where_only_the_shares_that_were_rounded_up_meet() -> None:
    cluster = Cluster(3, "--memory", "900MiB", "--failure-timeout", "30s")
    shares = ranks(cluster, "all", np.ones(PATHS, bool))[THIRD]
    is_joined = (shares > SHARE) | (shares == shares.max())
    exact = SHARE * is_joined.sum()
    error = abs(ranks(cluster, "chosen", is_joined)[1] - exact) / max(exact, 1 / VERTICES)
    assert error <= 1e-6, f"the rank is off by {error:.1e}"
