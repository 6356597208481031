"""No node passes its `--memory`, not even while many new machines fetch their copies from it."""

import time

import pytest

from .rigs import ENDLESS, Cluster, peak_mib, require, run, until, wait_for

LIMIT = 340


@pytest.mark.xfail(reason="a node reads any number of whole blobs for others, outside its budget")
@pytest.mark.needs("tc")
def test_busy_nodes_stay_within_their_limit_when_machines_are_added():
    cluster = Cluster(3, "--memory", f"{LIMIT}MiB", threads=2)
    size = ["--edges", "1e8", "--vertex-count", "1.5e6", "--exponent", 3]
    cluster.run("load", "g", "--model", "chung-lu", *size)
    jobs = [ENDLESS | {"name": f"ranks-{i}", "where": f"id <> {i}"} for i in range(48)]
    cluster.run("submit", "g", cluster.batch(*jobs))
    until("a job to run", lambda: any(job["superstep"] >= 3 for job in cluster.jobs()), step=1)
    time.sleep(3)
    old = cluster.nodes()

    def peak():
        return max(map(peak_mib, old))

    before = peak()
    require(before <= LIMIT, f"a node had held {before} MiB already")
    # On a slow link a blob takes some time to leave, so the reads overlap even if the machines join in turn.
    slow_link = ["tbf", "rate", "400mbit", "burst", "4mb", "latency", "50ms"]
    run("tc", "qdisc", "add", "dev", "lo", "root", *slow_link)
    cluster.run("up", "--dir", cluster.folder, "--nodes", 16)
    wait_for(lambda: peak() > LIMIT, 45)
    assert peak() <= LIMIT, f"a node's peak rose from {before} MiB to {peak()}, of {LIMIT}"
