"""No request stalls the cluster, not even an export to a folder that hangs, as one on NFS can."""

import signal
import time

import pytest

from .rigs import Cluster, ext4, frozen, require, signal_process, until, wait_for, write_file


@pytest.mark.xfail(reason="exports block the threads that run everybody's jobs")
@pytest.mark.needs("root", "mkfs.ext4", "fsfreeze")
def test_a_job_runs_while_the_destination_of_two_exports_hangs():
    cluster = Cluster(3, "--failure-timeout", "20s", threads=4)
    shared = ext4("shared")
    ring = write_file("src,dst\n" + "".join(f"{v},{(v + 1) % 1000}\n" for v in range(1000)))
    cluster.run("load", "g", "--edges", ring)
    search = {"algorithm": "bfs", "max_depth": 2}
    cluster.run("submit", "g", cluster.batch({"name": "exported", "sources": [0], **search}), "--wait")
    exported = cluster.job("exported")["id"]
    analyst = cluster.user("analyst")

    # Pausing the nodes for a moment lets the folder hang just when they come to write.
    nodes = cluster.nodes()
    for node in nodes:
        signal_process(node, signal.SIGSTOP)
    for team in "fraud", "risk":
        cluster.start("export", exported, "--to", shared / team)
    until("the exports to start", lambda: cluster.logged("an export starts") >= 2, seconds=10)
    with frozen(shared):
        for node in nodes:
            signal_process(node, signal.SIGCONT)
        time.sleep(2)
        unrelated = cluster.batch({"name": "unrelated", "sources": [1], **search})
        cluster.run("submit", "g", unrelated, token=analyst)
        has_ended = wait_for(lambda: cluster.ended("unrelated"), 30)

    job = until("the job to end after the thaw", lambda: cluster.ended("unrelated"))
    require(job["state"] == "done", f"the job failed: {job['error']}")
    assert has_ended, "another user's search of two steps waited 30 s, until the folder came back"
