"""What was acknowledged before the disks were mounted is found, even if the nodes were stopped meanwhile."""

import pytest

from .rigs import SCRATCH, Cluster, run, wait_for


@pytest.mark.xfail(reason="a process cannot see beneath a mount that was made before it started")
def test_a_snapshot_that_was_stored_before_the_mount_is_found():
    cluster = Cluster(2)
    disks = {cluster.folder / f"node-{number}": SCRATCH / f"disk-{number}" for number in range(2)}
    cluster.run("down", "--dir", cluster.folder)
    for folder, disk in disks.items():
        folder.rename(disk)
    cluster.run("up", "--dir", cluster.folder)
    cluster.run("load", "g", "--model", "rmat", "--edges", "1e4")

    cluster.run("down", "--dir", cluster.folder)
    for folder, disk in disks.items():
        run("mount", "--bind", disk, folder)
    cluster.run("up", "--dir", cluster.folder)
    is_whole = wait_for(lambda: cluster.status()["under_replicated"] == 0, 10)
    assert is_whole, "both copies of the snapshot lie beneath the mounts"
