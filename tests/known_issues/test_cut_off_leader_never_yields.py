"""A partition costs only time. A leader that has lost its nodes must give way to a standby that has them."""

import time

import pytest

from .rigs import ENDLESS, Machines, until, wait_for


@pytest.mark.xfail(reason="a leader that is cut off from nodes keeps the lead")
@pytest.mark.needs("etcd", "nft")
@pytest.mark.slow
def test_a_job_goes_on_when_the_leader_is_cut_off_from_half_of_the_nodes():
    cluster = Machines(4)
    cluster.run("load", "g", "--model", "payments", "--edges", "2e5")
    cluster.run("submit", "g", cluster.batch(ENDLESS), "--checkpoint-every", 200)
    until("a checkpoint", lambda: cluster.job("endless")["checkpointed_superstep"])

    with until("a leader", cluster.leader).cut_off_from(cluster.workers[:2]):
        time.sleep(3)
        before = cluster.job("endless")["superstep"]

        def has_gone_on():
            return cluster.job("endless")["superstep"] > before + 200

        wait_for(lambda: has_gone_on() or cluster.ended("endless"), 120, step=1)
        job = cluster.job("endless")
        assert has_gone_on(), f"the job is {job['state']}: {job['error']}"
