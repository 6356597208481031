"""One failed machine costs only time. A job that runs alone after crashes must still let others run."""

import signal
import time

import pytest

from .rigs import ENDLESS, TURN, Cluster, until, wait_for


@pytest.mark.xfail(reason="jobs wait with no reservation for one that runs alone")
@pytest.mark.slow
def test_a_job_gets_its_turn_beside_an_endless_one_that_has_seen_two_crashes():
    cluster = Cluster(4, "--memory", "512MiB")
    cluster.run("load", "g", "--model", "payments", "--edges", "2e4")
    cluster.run(
        "submit", "g", cluster.batch(ENDLESS), "--checkpoint-every", 10**9, token=cluster.user("greedy")
    )
    analyst = cluster.user("analyst")
    small = cluster.batch({"name": "small", "algorithm": "cc"})
    cluster.run("submit", "g", small, "--wait", token=analyst)

    for _ in range(2):
        node = cluster.nodes()[0]
        resumes = cluster.job("endless")["resumed_from"]
        cluster.kill(node, signal.SIGABRT)
        until("the job to go on", lambda earlier=resumes: cluster.job("endless")["resumed_from"] != earlier)
        cluster.revive(node)
        until("the node to return", lambda: cluster.nodes()[0]["state"] == "up")
        time.sleep(1)
        # The pass has gone on without the node. A restart of another one brings the node back into it.
        cluster.restart_node(1)
        time.sleep(2)

    cluster.run("submit", "g", small, token=analyst)
    job = wait_for(lambda: cluster.ended("small"), TURN, step=1) or cluster.job("small")
    assert job["state"] == "done", f"after {TURN} s the job is {job['state']}: {job['waiting']}"
