"""Later work is backfilled around a job that does not fit, also when that job asks for groups."""

import time

import pytest

from .rigs import ENDLESS, TURN, Cluster, require, wait_for


@pytest.mark.xfail(reason="a job that waits for room to form groups holds up its whole snapshot")
@pytest.mark.slow
def test_a_job_starts_although_an_earlier_one_waits_for_groups():
    cluster = Cluster(3, "--memory", "100MiB")
    cluster.run("load", "g", "--model", "chung-lu", "--edges", "2e6", "--vertex-count", 300_000)
    endless = [ENDLESS | {"name": f"endless-{i}", "where": f"id != {i}"} for i in range(8)]
    cluster.run("submit", "g", cluster.batch(*endless), token=cluster.user("researcher"))
    time.sleep(4)
    analyst = cluster.user("analyst")
    small = cluster.batch({"name": "small", "algorithm": "cc"})
    control = cluster.attempt("submit", "g", small, "--wait", token=analyst, seconds=60)
    require(control.returncode == 0, "the small job does not run beside the long ones anyway")

    cluster.run("submit", "g", small, "--groups", 3, token=cluster.user("tester"))
    time.sleep(1)
    cluster.run("submit", "g", small, token=analyst)
    has_started = wait_for(lambda: cluster.job("small")["started_at"], TURN, step=1)
    assert has_started, f"after {TURN} s the job still waits: {cluster.job('small')['waiting']}"
