"""A machine with little memory joins three that have enough for a job."""

import pytest

from .rigs import Cluster, wait_for
from .rigs.additions import add_node

RANKS = {"name": "ranks", "algorithm": "pagerank", "weight": "amount", "iterations": 3}


@pytest.mark.known_issue("small-machine-fails-every-job")
def test_a_job_still_fits_after_a_small_machine_joins() -> None:
    cluster = Cluster(3, "--memory", "1GiB", "--failure-timeout", "30s")
    cluster.run("load", "g", "--model", "chung-lu", "--edges", "4e6", "--vertex-count", "2e6", "--amounts")
    add_node(cluster, cluster.nodes()[0], "small", "64MiB", "--spot")
    # The cluster may also turn it away.
    wait_for(lambda: sum(node["state"] == "up" for node in cluster.nodes()) == 4, 20)

    cluster.attempt("submit", "g", cluster.batch(RANKS), "--wait", seconds=40)
    job = cluster.job("ranks")
    assert job["state"] != "failed", f"with a machine of 64 MiB beside three of 1 GiB: {job['error']}"
