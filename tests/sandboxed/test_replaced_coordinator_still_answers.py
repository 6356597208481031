"""A coordinator that froze and was replaced wakes up, with a catalogue that is out of date."""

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
