"""A coordinator that was replaced wakes up or runs on, with a catalogue that is out of date."""

import signal

from .rigs import until, write_file
from .rigs.loopback import Loopback


def test_a_replaced_coordinator_does_not_honour_a_token_that_its_successor_has_revoked() -> None:
    cluster = Loopback()
    frozen = cluster.start_coordinator(0, "head0")
    for machine in "abc":
        cluster.start_node(machine)
    old, new = cluster.client(0), cluster.client(1)
    until("the nodes", lambda: "3 of 3 nodes are up" in old.attempt("status").stdout)
    old.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    ann = old.user("ann")

    frozen.send_signal(signal.SIGSTOP)
    cluster.start_coordinator(1, "head1")
    new.run("token", "revoke", "ann")
    frozen.send_signal(signal.SIGCONT)
    is_refused = old.attempt("jobs", token=ann, seconds=5).returncode != 0
    assert is_refused, "the old coordinator lists jobs for a revoked token"


def test_nor_does_one_that_runs_on_while_its_nodes_are_restarted_on_other_ports() -> None:
    cluster = Loopback()
    cluster.start_coordinator(0, "head0")
    nodes = {machine: cluster.start_node(machine, coordinators=(0,)) for machine in "abc"}
    old, new = cluster.client(0), cluster.client(1)
    until("the nodes", lambda: "3 of 3 nodes are up" in old.attempt("status").stdout)
    old.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    ann = old.user("ann")

    for node in nodes.values():
        node.kill()
    for machine, node in nodes.items():
        node.wait()
        cluster.start_node(machine, coordinators=(1,))
    cluster.start_coordinator(1, "head1")
    new.run("token", "revoke", "ann")
    until("the old one's refusal", lambda: old.attempt("graphs", token=ann, seconds=5).returncode != 0)
