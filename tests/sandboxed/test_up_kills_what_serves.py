"""One node of three runs but never joins. `up` waits a minute for it."""

import shutil
from pathlib import Path

import pytest

from .rigs import Cluster, ext4, frozen, require, run, until, write_file


def test_up_leaves_the_rest_running_when_one_node_never_joins() -> None:
    cluster, other = Cluster(3), Cluster(2)
    for each in cluster, other:
        each.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
        each.run("down", "--dir", each.folder)
    shutil.rmtree(cluster.folder / "node-2/data")
    shutil.copytree(other.folder / "node-0/data", cluster.folder / "node-2/data")

    up = cluster.attempt("up", "--dir", cluster.folder)
    require("node-2" in up.stderr, f"`up` does not name the node: {up.stderr[-200:]}")
    status = cluster.attempt("status")
    assert status.returncode == 0, f"`up` has stopped the cluster: {status.stderr[-200:]}"


@pytest.mark.needs("root", "mkfs.ext4", "fsfreeze")
def test_down_and_up_return_while_a_node_cannot_exit_for_its_frozen_disk() -> None:
    cluster = Cluster(3)
    cluster.run("down", "--dir", cluster.folder)
    disk = ext4("disk")
    run("cp", "-a", cluster.folder / "node-2", disk)
    run("mount", "--bind", disk / "node-2", cluster.folder / "node-2")

    def is_stuck() -> bool:
        pid = (cluster.folder / "run/node-2.pid").read_text().strip()
        return any("State:\tD" in status.read_text() for status in Path(f"/proc/{pid}/task").glob("*/status"))

    with frozen(disk):
        up = cluster.attempt("up", "--dir", cluster.folder, seconds=120)
        status = cluster.attempt("status")
        until("the node to wait for its disk", is_stuck)
        down = cluster.attempt("down", "--dir", cluster.folder)
    assert up.returncode == 1 and "node-2" in up.stderr, f"`up` does not name the node: {up.stderr[-200:]}"
    assert status.returncode == 0, f"`up` has stopped the cluster: {status.stderr[-200:]}"
    assert down.returncode == 0 and "node-2" in down.stderr, f"`down` says: {down.stderr[-200:]}"
