"""A batch of 12 MB is sent at 3 Mbit/s, which is faster than the server asks for."""

import os

import pytest
from audit.testbed.network import throttled

from .rigs import write_file
from .rigs.slow_links import LinkedCluster, sent_twice, trouble


@pytest.mark.slow
@pytest.mark.needs("tc")
def test_a_large_batch_is_taken_over_a_slow_link():
    cluster = LinkedCluster(2)
    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    search = {"algorithm": "bfs", "sources": [2**61 + n for n in range(12_000)], "missing_sources": "skip"}
    batch = cluster.batch(*({"name": f"watch-{number}", **search} for number in range(50)))

    with throttled(cluster.head.name, mbit=3):
        seen = trouble(
            cluster, "submit", "g", batch, symptom=sent_twice(cluster.head, os.path.getsize(batch))
        )
    assert not seen, f"the batch is not taken: {seen}"
