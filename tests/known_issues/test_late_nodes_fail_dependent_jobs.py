"""After a power cut, jobs wait for the nodes. No result is lost just because its holders boot late."""

import time

import pytest

from .rigs import Cluster


@pytest.mark.xfail(reason="a used result is called lost before any node has been heard from")
def test_a_job_that_uses_a_result_waits_for_nodes_that_boot_late():
    cluster = Cluster(3, "--failure-timeout", "2s")
    cluster.run("load", "g", "--model", "payments", "--edges", "2e5")
    cluster.run("submit", "g", cluster.batch({"name": "cores", "algorithm": "kcore"}), "--wait")
    endless = {"algorithm": "communities", "iterations": 10**9}
    dependent = {"name": "dependent", "uses": {"c": cluster.job("cores")["id"]}, "where": "c.core > 1"}
    batch = cluster.batch({"name": "plain"} | endless, dependent | endless)
    cluster.run("submit", "g", batch, "--checkpoint-every", 10**9)

    coordinator = cluster.coordinator()
    nodes = cluster.nodes()
    for process in coordinator, *nodes:
        cluster.kill(process)
    cluster.revive(coordinator)
    # This is well over the eight failure timeouts for which the leader waits.
    time.sleep(25)
    for node in nodes:
        cluster.revive(node)
    time.sleep(5)

    failed = {job["name"]: job["error"] for job in cluster.jobs() if job["state"] == "failed"}
    assert not failed, f"these failed: {failed}"
