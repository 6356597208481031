"""One node of three has another cluster's folder, so it runs but never joins. `up` waits a minute for it."""

import shutil

import pytest

from .rigs import Cluster, require, write_file


@pytest.mark.known_issue("up-kills-what-serves")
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
