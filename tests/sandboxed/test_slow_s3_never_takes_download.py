"""A table's two parts take 21 s each to reach S3, or 42 s side by side."""

import pytest
from audit.testbed.network import throttled

from .rigs import Cluster
from .rigs.machines import Machine
from .rigs.slow_links import sent_twice, start_s3, trouble

ROWS, ROW_BYTES = 21_000, 1000


@pytest.mark.slow
@pytest.mark.needs("tc")
def test_a_download_waits_for_a_slow_link_to_s3():
    store = Machine("store", 1)
    start_s3(store)
    cluster = Cluster(1)
    cluster.run(
        "load", "g", "--model", "chung-lu", "--edges", ROWS, "--vertex-count", ROWS, "--pad-bytes", ROW_BYTES
    )
    cluster.run("submit", "g", cluster.batch({"name": "degree", "algorithm": "degree"}), "--wait")
    download = ["result", cluster.job("degree")["id"], "--with", "padding", "--out", "s3://lake/out/"]

    with throttled(store.name, mbit=4):
        seen = trouble(cluster, *download, symptom=sent_twice(store, ROWS * ROW_BYTES))
    assert not seen, f"the table is not written: {seen}"
