"""Two sound machines are enough to run jobs and to store them, even if one of them was being drained."""

import signal

import pytest

from .rigs import Cluster, require, signal_process, wait_for


@pytest.mark.xfail(reason="a draining node is not taken back when too few are left")
def test_a_cluster_of_three_works_on_when_a_machine_fails_during_a_drain():
    cluster = Cluster(3)
    cluster.run("load", "g", "--model", "chung-lu", "--edges", "1e5")
    failing = cluster.nodes()[1]
    # The pause keeps the drain from ending before the other node dies.
    signal_process(failing, signal.SIGSTOP)
    require(cluster.attempt("drain", "node-2").returncode == 0, "the drain was refused")
    cluster.kill(failing)

    cluster.run("submit", "g", cluster.batch({"name": "components", "algorithm": "cc"}))
    job = wait_for(lambda: cluster.ended("components"), 45) or cluster.job("components")
    assert job["state"] == "done", f"a job of a second is {job['state']}: {job['error']}"
    assert wait_for(lambda: cluster.status()["under_replicated"] == 0, 20), "no copy is rebuilt"
