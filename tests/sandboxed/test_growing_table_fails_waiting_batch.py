"""The coordinator restarts while a Delta table, which grows meanwhile, is loaded for a waiting batch."""

import numpy as np
import pyarrow as pa
from deltalake import write_deltalake

from .rigs import SCRATCH, Cluster, until

TABLE = SCRATCH / "table"


def edges(count: int) -> pa.Table:
    src, dst = np.random.default_rng(count).integers(0, 1 << 18, (2, count))
    return pa.table({"src": src, "dst": dst})


def assert_a_waiting_batch_survives(name: str) -> None:
    cluster = Cluster(2, "--memory", "1GiB", "--failure-timeout", "60s")
    coordinator = cluster.coordinator()
    write_deltalake(TABLE, edges(4_000_000))
    batch = cluster.batch({"name": "parts", "algorithm": "cc"})
    cluster.start("submit", "g", batch, "--await-load", "2m", "--key", "night")
    with cluster.holding_up_loads():
        load = cluster.start("load", "g", "--edges", SCRATCH / name)
        until("the batch to be accepted", cluster.jobs, 90)
        write_deltalake(TABLE, edges(10), mode="append")
        cluster.kill(coordinator)
    cluster.revive(coordinator)

    assert load.wait() == 0, "the load has failed"
    job = until("the job to end", lambda: cluster.ended("parts"), 90)
    assert job["state"] == "done", f"the load succeeded, and its batch failed: {job['error']}"
    versions = cluster.json("graphs")[0]["source"]["versions"]
    assert versions == {str(TABLE): 0}, f"the load began at version 0, and has read {versions}"


def test_a_waiting_batch_survives_the_leader_although_its_table_has_grown() -> None:
    assert_a_waiting_batch_survives(TABLE.name)


def test_so_does_one_whose_table_is_named_by_a_pattern() -> None:
    assert_a_waiting_batch_survives("tab*")
