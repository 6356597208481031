"""The ids of an account's 41 neighbours take the nodes over 12 s to fetch from each other."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from .rigs import SCRATCH
from .rigs.slow_links import LinkedCluster, trouble

ACCOUNTS = 1_000_000


@pytest.mark.slow
@pytest.mark.needs("tc")
def test_a_lookup_waits_for_slow_links():
    random = np.random.default_rng(1)
    ids = pa.array(random.bytes(16 * ACCOUNTS).hex(" ", 16).split())
    payers = np.concatenate([np.arange(ACCOUNTS), np.zeros(40, int)])
    payees = random.integers(0, ACCOUNTS, len(payers))
    edges = SCRATCH / "edges.parquet"
    pq.write_table(pa.table({"src": ids.take(payers), "dst": ids.take(payees)}), edges, row_group_size=50_000)
    cluster = LinkedCluster(4)
    cluster.run("load", "g", "--edges", edges)

    with cluster.throttled_workers(mbit=1):
        seen = trouble(cluster, "edges", "g", "--at", ids[0].as_py())
    assert not seen, f"the lookup has no answer: {seen}"
