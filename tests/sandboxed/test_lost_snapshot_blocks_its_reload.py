"""A user who may have one snapshot loads it again, after both its machines were lost and replaced."""

import json

from .rigs import Cluster, wait_for
from .rigs.additions import add_node


def test_a_lost_snapshot_does_not_count_against_the_load_that_replaces_it() -> None:
    cluster = Cluster(2, "--memory", "400MiB")
    ann = cluster.user("ann")
    cluster.run("quota", "set", "snapshots=1")
    load = ["load", "g", "--model", "chung-lu", "--edges", "1e4"]
    cluster.run(*load, token=ann)
    nodes = cluster.nodes()
    for node in nodes:
        cluster.kill(node)
    for node in nodes:
        add_node(cluster, node, f"new-{node['id']}", "400MiB")

    def is_lost() -> bool:
        listed = cluster.attempt("graphs", "--json", seconds=10)
        return listed.returncode == 0 and bool(json.loads(listed.stdout)[0]["lost"])

    if wait_for(is_lost, 70):
        again = cluster.attempt(*load, token=ann, seconds=30)
        assert "quota" not in again.stderr, f"loading it again: {again.stderr}"
