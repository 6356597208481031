"""Faults of the network: partitions, resets and lost packets."""

from ..testbed import network
from ..testbed.machine import Machine
from .fault import Target, together
from .processes import killed

RESET_SOME = "numgen random mod 50 0 reject with tcp reset"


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
    spared = "{ 2379, 2380, 7400, 7401 }"
    return _deaf(
        [target.machine],
        [target.other],
        f"tcp sport != {spared} tcp dport != {spared} meta length > 1400 drop",
    )
