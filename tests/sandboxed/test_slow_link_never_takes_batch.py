"""A batch of 12 MB is sent at 3 Mbit/s, which is faster than the server asks for."""

import os

import pytest
from audit.testbed.network import inside, throttled

from .rigs import write_file
from .rigs.machines import Machine
from .rigs.slow_links import LinkedCluster, sent_twice, trouble


@pytest.mark.slow
@pytest.mark.needs("tc")
def test_a_large_batch_is_taken_over_a_slow_link():
    cluster = LinkedCluster(2)
    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    search = {"algorithm": "bfs", "sources": [2**61 + n for n in range(12_000)], "missing_sources": "skip"}
    batch = cluster.batch(*({"name": f"watch-{number}", **search} for number in range(50)))

    # Only the client's link is slow, since the leader also sends the batch to the nodes.
    office = Machine("office", 100)
    with throttled(office.name, mbit=3):
        symptom = sent_twice(office, os.path.getsize(batch))
        cluster.prefix = inside(office.name)
        seen = trouble(cluster, "submit", "g", batch, symptom=symptom)
    assert not seen, f"the batch is not taken: {seen}"
