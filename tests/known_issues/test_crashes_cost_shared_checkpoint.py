"""After a crash a job resumes from its last checkpoint, whoever shares its pass."""

import signal

import pytest

from .rigs import ENDLESS, Cluster, require, until

EVERY = 10_000


@pytest.mark.xfail(reason="a shared pass that is taken apart after crashes loses its checkpoint")
def test_jobs_that_share_a_pass_keep_their_checkpoint_through_many_crashes():
    cluster = Cluster(2)
    cluster.run("load", "g", "--model", "payments", "--edges", "2e4")
    jobs = [ENDLESS | {"name": f"ranks-{i}", "where": f"risk > 0.{i}"} for i in range(2)]
    cluster.run("submit", "g", cluster.batch(*jobs), "--checkpoint-every", EVERY)

    def job():
        return cluster.job("ranks-0")

    # The first crash comes well after the checkpoint, and the others sooner, as from a bad superstep.
    saved = until("a checkpoint", lambda: job()["checkpointed_superstep"], seconds=100)
    until("the job to go on", lambda: job()["superstep"] > saved + EVERY // 2)
    for crashes in range(10):
        resumes = len(job()["resumed_from"])
        cluster.restart_node(crashes % 2, by=signal.SIGABRT)
        until("a resume", lambda n=resumes: len(job()["resumed_from"]) > n or job()["state"] == "failed")
        resumed = job()["resumed_from"]
        assert min(resumed) >= saved, f"with a checkpoint at {saved}, the job resumed from {resumed}"
        require((job()["checkpointed_superstep"] or 0) <= saved, "the pass saved again between the crashes")
        if job()["state"] == "failed":
            break
