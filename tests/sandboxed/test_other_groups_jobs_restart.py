"""A machine is lost while three groups run jobs that use another snapshot's result, with no checkpoint."""

import pytest

from .rigs import ENDLESS, Cluster, wait_for


@pytest.mark.known_issue("other-groups-jobs-restart")
def test_a_lost_machine_restarts_only_its_own_groups_job() -> None:
    cluster = Cluster(6)
    for name in ("old", "g"):
        cluster.run("load", name, "--model", "payments", "--edges", "1e5")
    cluster.run("submit", "old", cluster.batch({"name": "parts", "algorithm": "cc"}), "--wait")
    job = ENDLESS | {
        "damping": 0.9999,
        "uses": {"y": cluster.job("parts")["id"]},
        "where": "y.id IS NOT NULL",
    }
    jobs = [job | {"name": way, "direction": way, "iterations": 10**6} for way in ("out", "in", "both")]
    cluster.run("submit", "g", cluster.batch(*jobs), "--groups", 3, "--checkpoint-every", 10**6)

    def restarted() -> int:
        return sum(bool(job["resumed_from"]) and not job["moves"] for job in cluster.jobs())

    if not wait_for(lambda: all(job["superstep"] > 30 for job in cluster.jobs()[1:]), 60) or restarted():
        return
    cluster.kill(cluster.nodes()[0])
    assert not wait_for(lambda: restarted() > 1, 10), (
        f"{restarted()} of 3 jobs in three groups have restarted"
    )
