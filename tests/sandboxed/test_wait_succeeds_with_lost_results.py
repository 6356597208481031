"""A night is submitted again under its key, after both machines with its results were replaced."""

import json

from .rigs import Cluster, until, write_file
from .rigs.additions import add_node


def test_a_repeated_wait_fails_once_the_results_are_lost() -> None:
    cluster = Cluster(2, "--memory", "400MiB")
    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    submit = ["submit", "g", cluster.batch({"name": "parts", "algorithm": "cc"}), "--key", "night"]
    cluster.run(*submit, "--wait")
    nodes = cluster.nodes()
    for node in nodes:
        cluster.kill(node)
    for node in nodes:
        add_node(cluster, node, f"new-{node['id']}", "400MiB")

    def is_lost() -> bool:
        repeat = cluster.attempt(*submit, "--json", seconds=60)
        return repeat.returncode == 0 and bool(json.loads(repeat.stdout)["jobs"][0]["error"])

    until("the result to count as lost", is_lost, 150)
    repeat = cluster.attempt(*submit, "--wait", seconds=60)
    assert repeat.returncode != 0, f"the result is lost, and the wait said: {repeat.stdout}"
