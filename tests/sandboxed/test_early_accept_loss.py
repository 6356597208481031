"""The operator accepts the loss of machines that have only just fallen silent."""

import signal

from .rigs import until
from .rigs.loopback import Loopback


def test_the_cluster_has_gone_on_without_them_when_the_command_returns() -> None:
    cluster = Loopback()
    cluster.start_coordinator(0, "head")
    nodes = {machine: cluster.start_node(machine) for machine in "abcde"}
    client = cluster.client(0)
    until("the nodes", lambda: "5 of 5 nodes are up" in client.attempt("status").stdout)
    until("the voters", lambda: len(client.json("status")["voters"]) == 5)
    client.user("ann")

    for machine in "cde":
        nodes[machine].send_signal(signal.SIGSTOP)
    assert client.json("catalogue", "accept-loss")["voters"] == ["a", "b"]
    client.user("bob")
