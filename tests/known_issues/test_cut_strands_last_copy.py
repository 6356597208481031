"""With one machine dead and one link cut, four machines of five can still run jobs and rebuild copies."""

import pytest

from .rigs import TURN, Machines, wait_for


@pytest.mark.xfail(reason="nobody may read a last copy on the end of a cut link that sits out")
@pytest.mark.needs("etcd", "nft")
@pytest.mark.slow
def test_a_job_is_done_despite_a_dead_machine_and_a_cut_link():
    cluster = Machines(5, "--failure-timeout", "3s")
    cluster.run("load", "g", "--model", "payments", "--edges", "2e5")
    dead, partner, other = cluster.workers[:3]

    with partner.refusing_calls_from(other):
        dead.kill()
        cluster.run("submit", "g", cluster.batch({"name": "ranks", "algorithm": "pagerank"}))
        wait_for(lambda: cluster.ended("ranks"), TURN, step=1)
        job = cluster.job("ranks")
    assert job["state"] == "done", f"a job of a second is {job['state']}: {job['error']}"
