"""Faults of the network: partitions, resets, lost packets and wrong addresses."""

from contextlib import contextmanager

from ..testbed import network
from ..testbed.machine import Machine
from .fault import Target, together
from .processes import killed

RESET_SOME = "numgen random mod 50 0 reject with tcp reset"
NOT_OF_NODES = "{ 2379, 2380, 7400, 7401 }"
LARGE_BETWEEN_NODES = f"tcp sport != {NOT_OF_NODES} tcp dport != {NOT_OF_NODES} meta length > 1400 drop"


def _deaf(receivers: list[Machine], senders: list[Machine], rule="drop"):
    addresses = [sender.address for sender in senders]
    return together(*(network.filtered(receiver.name, addresses, rule) for receiver in receivers))


def cut_off(target: Target):
    """From the other machines. Clients still reach it, so a deposed leader can still be asked."""
    return together(cut_inward(target), cut_outward(target))


def cut_inward(target: Target):
    return _deaf([target.machine], target.rest)


def cut_outward(target: Target):
    return _deaf(target.rest, [target.machine])


def cut_link(target: Target):
    return together(cut_link_one_way(target), _deaf([target.other], [target.machine]))


def cut_link_one_way(target: Target):
    return _deaf([target.machine], [target.other])


def crash_silently(target: Target):
    """As in a power cut, nobody is told that its connections have ended."""
    from_clients = network.filtered(None, [target.machine.address])
    return together(cut_off(target), from_clients, killed(target.machine.processes))


def lose_replies(target: Target):
    """Clients' requests arrive, but what follows the handshake is cut short, so they must repeat them."""
    rule = "tcp sport 7400 ct reply packets > 4 reject with tcp reset"
    return network.filtered(None, [target.machine.address], rule)


def reset_connections(target: Target):
    """All of a machine's, but for other machines' sessions with its coordinator."""
    return _deaf([target.machine], target.rest, f"tcp dport != 7401 {RESET_SOME}")


def reset_all_connections(target: Target):
    """All of the leader's machine's. A node whose session ends is out, so this strikes every machine."""
    return _deaf([target.machine], target.rest, f"meta l4proto tcp {RESET_SOME}")


def lose_packets(target: Target):
    return _deaf([target.machine], target.rest, "numgen random mod 5 0 drop")


def lose_large_packets(target: Target):
    """As with a wrong MTU between two machines' nodes. Coordinators and etcd are spared."""
    return _deaf([target.machine], [target.other], LARGE_BETWEEN_NODES)


def lose_all_large_packets(target: Target):
    """As with a wrong MTU on one machine, to all other machines' nodes."""
    return _deaf([target.machine], target.rest, LARGE_BETWEEN_NODES)


def cut_leader_from_etcd(target: Target):
    """Its nodes and its clients still reach it."""
    return _deaf(target.cluster.heads, [target.machine], "tcp dport 2379 drop")


def cut_leader_from_nodes(target: Target):
    """It still reaches etcd, and so could keep the lead for ever."""
    return _deaf([target.machine], target.cluster.machines, "tcp dport 7401 drop")


def reset_sessions(target: Target):
    """Those of the leader with other machines. It keeps etcd, and its nodes are always back at once."""
    return _deaf([target.machine], target.rest, f"tcp dport 7401 {RESET_SOME}")


@contextmanager
def misdirect_address(target: Target):
    """As with a stale host name: whoever calls one machine's nodes gets a node of another machine."""
    wrong = f"{target.other.address}:{target.other.nodes[0].ports[0]}"
    ports = [node.ports[0] for node in target.machine.nodes]
    detours = [network.redirected(each.name, target.machine.address, ports, wrong) for each in target.rest]
    with together(*detours):
        # Only new connections go astray.
        with killed(target.machine.nodes):
            pass
        yield
