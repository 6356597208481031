"""A download needs a wide column that the nodes must first gather over slow links.

It fails after three minutes, which is too long for a sandbox. So this watches it use up its tries.
"""

import subprocess
from collections import Counter

import pytest

from .rigs import SCRATCH
from .rigs.slow_links import LinkedCluster, trouble


@pytest.mark.slow
@pytest.mark.needs("tc", "ss")
def test_a_download_waits_for_nodes_that_gather_a_column():
    cluster = LinkedCluster(4)
    cluster.run(
        "load", "g", "--model", "chung-lu", "--edges", "1e5", "--vertex-count", "2e5", "--pad-bytes", 1000
    )
    cluster.run("submit", "g", cluster.batch({"name": "degree", "algorithm": "degree"}), "--wait")
    download = ["result", cluster.job("degree")["id"], "--with", "padding", "--out", SCRATCH / "out"]
    silent_looks = Counter()

    def hangs_up() -> str:
        to_nodes = ["ss", "-tniOH", "state", "established", "not", "dst", cluster.head.address]
        lines = subprocess.check_output(to_nodes, text=True).splitlines()
        calls = {line.split()[2]: "bytes_received" in line for line in lines}
        for call, is_answered in calls.items():
            silent_looks[call] = 0 if is_answered else silent_looks[call] + 1
        dropped = sum(looks >= 15 and call not in calls for call, looks in silent_looks.items())
        return (
            f"it has given up {dropped} calls that had no byte of an answer in 15 s" if dropped >= 24 else ""
        )

    with cluster.throttled_workers(mbit=1):
        seen = trouble(cluster, *download, symptom=hangs_up)
    assert not seen, f"the download does not wait: {seen}"
