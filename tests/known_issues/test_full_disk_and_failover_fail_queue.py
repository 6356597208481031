"""A full disk costs only time, and an accepted batch survives its leader.

The default quota is the room on the disks. A new leader that has heard only from the full disk takes
that for 0. That is a race after any change of leader, and certain if the sound nodes come late.
"""

import subprocess
import time

import pytest

from .rigs import ENDLESS, Cluster, require, run, until, wait_for


@pytest.mark.xfail(reason="a new leader guesses a quota of 0 from one full disk")
def test_queued_jobs_survive_a_change_of_leader_while_one_disk_is_full():
    cluster = Cluster(3)
    full, *sound = cluster.nodes()
    cluster.kill(full)
    run("mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "small", full["dir"])
    cluster.revive(full)
    time.sleep(1)
    until("the node to return", lambda: all(node["state"] == "up" for node in cluster.nodes()))

    analyst = cluster.user("analyst")
    cluster.run("load", "g", "--model", "payments", "--edges", "2e5", token=analyst)
    cluster.run("submit", "g", cluster.batch({"name": "earlier", "algorithm": "cc"}), "--wait", token=analyst)
    later = [{"name": f"later-{i}", "algorithm": "cc", "uses": {"e": "endless"}} for i in range(5)]
    cluster.run("submit", "g", cluster.batch(ENDLESS, *later), "--checkpoint-every", 10**12, token=analyst)
    subprocess.run(["dd", "if=/dev/zero", f"of={full['dir']}/filler", "bs=4k"], capture_output=True)
    time.sleep(12)

    def errors():
        return [job["error"] for job in cluster.jobs() if job["state"] == "failed"]

    require(not errors(), "jobs failed before any change of leader")
    for node in sound:
        cluster.kill(node)
    cluster.restart_coordinator()
    time.sleep(15)
    require(cluster.nodes()[0]["state"] == "up", "the node with the full disk did not join")
    for node in sound:
        cluster.revive(node)
    failed = wait_for(errors, 10)
    assert not failed, f"{len(failed)} of 6 jobs failed: {failed[0]}"
