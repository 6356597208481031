"""The leader is restarted while all the nodes' disks take no writes."""

import pytest

from .rigs import ENDLESS, SCRATCH, Cluster, ext4, frozen, run, until, wait_for
from .test_most_disks_hang_and_count import is_hung


@pytest.mark.slow
@pytest.mark.needs("root", "mkfs.ext4", "fsfreeze")
def test_a_result_on_frozen_disks_can_still_be_read_under_a_new_leader() -> None:
    cluster = Cluster(2)
    cluster.run("down", "--dir", cluster.folder)
    disk = ext4("shared")
    for name in ["node-0", "node-1"]:
        run("cp", "-a", cluster.folder / name, disk)
        run("mount", "--bind", disk / name, cluster.folder / name)
    cluster.run("up", "--dir", cluster.folder)
    cluster.run("load", "g", "--model", "rmat", "--edges", "1e4")
    cluster.run("submit", "g", cluster.batch({"name": "parts", "algorithm": "cc"}), "--wait")
    job = cluster.job("parts")["id"]
    # Its checkpoints are the writes that hang.
    cluster.run("submit", "g", cluster.batch(ENDLESS), "--checkpoint-every", 200)

    with frozen(disk):
        # No disk gets the stamp of this write, and the next leader inherits it.
        cluster.start("submit", "g", cluster.batch({"name": "later", "algorithm": "cc"}))
        until("both disks to be found hung", lambda: all(map(is_hung, cluster.nodes())), seconds=80)
        cluster.restart_coordinator()
        download = ["result", job, "--out", SCRATCH / "out"]
        is_read = wait_for(lambda: cluster.attempt(*download, seconds=15).returncode == 0, 25)
    assert is_read, "the result cannot be read since the leader was restarted"
