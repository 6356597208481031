"""A coordinator that was replaced wakes up or runs on, with a catalogue that is out of date."""

import shutil
import signal
from http.client import HTTPConnection

from .rigs import SCRATCH, until, write_file
from .rigs.loopback import HTTP_PORTS, Loopback


def status_of(coordinator: int, path: str, token: str = "") -> int:
    connection = HTTPConnection("127.0.0.1", HTTP_PORTS[coordinator])
    connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
    return connection.getresponse().status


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
    bob = new.user("bob")
    frozen.send_signal(signal.SIGCONT)
    assert status_of(0, "/v1/graphs", bob) == 503, "the old coordinator judges its successor's token"
    is_refused = old.attempt("jobs", token=ann, seconds=5).returncode != 0
    assert is_refused, "the old coordinator lists jobs for a revoked token"
    until("the old one to be unready", lambda: status_of(0, "/readyz") == 503)
    assert status_of(0, "/v1/status", ann) == 503
    assert status_of(1, "/readyz") == 200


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


def test_one_machine_of_two_does_not_vouch_for_a_clone_with_the_same_machine_and_path() -> None:
    cluster = Loopback()
    original = cluster.start_coordinator(0, "head")
    absent = cluster.start_node("a")
    cluster.start_node("b")
    client = cluster.client(0)
    until("the nodes", lambda: "2 of 2 nodes are up" in client.attempt("status").stdout)
    client.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))

    # To the clone and to the other node, that is the same as if these two were cut off and went on.
    for process in (original, absent):
        process.kill()
        process.wait()
    (SCRATCH / "coordinator-0").rename(SCRATCH / "original")
    shutil.copytree(SCRATCH / "original", SCRATCH / "coordinator-0")
    cluster.start_coordinator(0, "head")
    until("the second node", lambda: "1 of 2 nodes are up" in client.attempt("status").stdout)
    assert "start more of a;" in client.status()["waiting"]


def check_two_live_clones(survivor: str, nodes_move: bool) -> None:
    """Both run, and the nodes stay with the original or move to the clone. Then one of the two ends."""
    cluster = Loopback()
    original = cluster.start_coordinator(0, "head")
    for machine in "abc":
        cluster.start_node(machine)
    clients = [cluster.client(0), cluster.client(1)]
    until("the nodes", lambda: "3 of 3 nodes are up" in clients[0].attempt("status").stdout)
    edges = write_file("src,dst\n1,2\n")
    clients[0].run("load", "before", "--edges", edges)

    original.send_signal(signal.SIGSTOP)
    shutil.copytree(SCRATCH / "coordinator-0", SCRATCH / "coordinator-1")
    if not nodes_move:
        original.send_signal(signal.SIGCONT)
    clone = cluster.start_coordinator(1, "head")
    clients[nodes_move].run("load", "after", "--edges", edges)
    original.send_signal(signal.SIGCONT)
    if nodes_move:
        until("the original to be unready", lambda: status_of(0, "/readyz") == 503)

    ended = clone if survivor == "original" else original
    ended.kill()
    listed = clients[survivor == "clone"].json("graphs")
    assert [graph["name"] for graph in listed] == ["before", "after"]


def test_a_clone_takes_over_from_the_original_that_it_ran_beside() -> None:
    check_two_live_clones("clone", nodes_move=False)


def test_the_original_goes_on_when_a_clone_that_had_no_nodes_ends() -> None:
    check_two_live_clones("original", nodes_move=False)


def test_a_clone_that_has_the_nodes_goes_on_when_the_original_ends() -> None:
    check_two_live_clones("clone", nodes_move=True)


def test_the_original_takes_over_again_from_a_clone_that_had_the_nodes() -> None:
    check_two_live_clones("original", nodes_move=True)
