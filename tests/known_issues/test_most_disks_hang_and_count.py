"""Copies on disks that hang do not count, however many disks do."""

import pytest

from .rigs import Cluster, ext4, frozen, run, until, wait_for


def is_hung(node: dict) -> bool:
    return "stopped answering" in (node["slow"] or "")


@pytest.mark.needs("root", "mkfs.ext4", "fsfreeze")
@pytest.mark.xfail(reason="no node fails while the disks of most machines stall, so its copies count")
def test_status_admits_that_copies_are_missing_while_most_disks_hang():
    cluster = Cluster(3)
    cluster.run("down", "--dir", cluster.folder)
    disk = ext4("shared")
    for name in ["node-0", "node-1"]:
        run("cp", "-a", cluster.folder / name, disk)
        run("mount", "--bind", disk / name, cluster.folder / name)
    cluster.run("up", "--dir", cluster.folder)
    cluster.run("load", "g", "--model", "rmat", "--edges", "1e4")

    with frozen(disk):
        cluster.run("submit", "g", cluster.batch({"name": "components", "algorithm": "cc"}))
        until("two disks to be found hung", lambda: sum(map(is_hung, cluster.nodes())) == 2, seconds=120)
        is_admitted = wait_for(lambda: cluster.status()["under_replicated"] > 0, 5)
    assert is_admitted, "two disks of three hang, and `under_replicated` is 0"
