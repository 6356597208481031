"""Payments with many rows for a pair of accounts, and clusters that restart with another `--memory`."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .cluster import Cluster, write_file

SPREAD = {"name": "spread", "algorithm": "temporal_reach", "sources": [0], "time": "ts", "max_depth": 3}


def load_table(cluster: Cluster, name: str, edges: pa.Table, *flags: str) -> None:
    file = write_file(b"", ".parquet")
    pq.write_table(edges, file, row_group_size=100_000)
    cluster.run("load", name, "--edges", file, *flags)


def load_busy_pair(cluster: Cluster, name: str, rows: int) -> None:
    """Loads 400,000 payments between random accounts, and `rows` more from account 0 to account 1."""
    src, dst = np.random.default_rng(1).integers(0, 80_000, (2, 400_000))
    src, dst = np.r_[src, np.zeros(rows, int)], np.r_[dst, np.ones(rows, int)]
    edges = pa.table({"src": src, "dst": dst, "ts": np.arange(len(src))})
    load_table(cluster, name, edges, "--edge-columns", "ts")


def restart_with_mib(cluster: Cluster, limit: int) -> None:
    cluster.run("down", "--dir", cluster.folder)
    cluster.run("up", "--dir", cluster.folder, "--memory", f"{limit}MiB")


def estimated_mib(cluster: Cluster, name: str, batch: str) -> int:
    return -(-int(cluster.json("estimate", name, "--jobs", batch)["limit_bytes"]) >> 20)
