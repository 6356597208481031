"""A private network: a namespace for each machine, all on one bridge, with the clients on the bridge."""

import itertools
import os
import subprocess
import sys
from contextlib import contextmanager

CLIENTS = "10.9.0.254"
STRANGER = "10.9.0.253"
INSIDE = "PHANTOM_AUDIT_ISOLATED"
_tables = itertools.count()


def unshare() -> list[str]:
    """The prefix of a command that has a network and mounts of its own, and whose children see no others."""
    return ["unshare", *(["--map-root-user"] if os.geteuid() else []), "--net", "--mount", "--pid"]


def environment() -> dict[str, str]:
    return os.environ | {INSIDE: "1", "PATH": os.environ["PATH"] + ":/usr/sbin"}


def isolate():
    """Starts this program again in namespaces of its own. No process, mount or rule can outlive it."""
    if INSIDE not in os.environ:
        argv = [*unshare(), "--fork", "--kill-child", "--mount-proc", *sys.orig_argv]
        os.execvpe("unshare", argv, environment())
    shell(f"""
        mount -t tmpfs run /run
        ip link set lo up
        ip link add name switch type bridge
        ip address add {CLIENTS}/24 dev switch
        ip address add {STRANGER}/24 dev switch
        ip link set switch up""")


def shell(script: str):
    subprocess.run(["sh", "-ec", script], check=True)


def plug_in(name: str, address: str):
    shell(f"""
        ip netns add {name}
        ip link add name {name} type veth peer name eth0 netns {name}
        ip link set {name} master switch up
        ip -n {name} address add {address}/24 dev eth0
        ip -n {name} link set eth0 up
        ip -n {name} link set lo up""")


def inside(name: str) -> list[str]:
    """The prefix of a command that runs on that machine's network."""
    # `ip netns exec` would also copy the mounts, and the copies would keep other machines' disks in use.
    return ["nsenter", f"--net=/run/netns/{name}"]


def filtered(receiver: str | None, senders: list[str], rule="drop"):
    """Applies an nftables rule to what a machine, or with `None` the clients, get from those addresses."""
    return _chain(receiver, f"type filter hook input priority 0; ip saddr {{ {', '.join(senders)} }} {rule};")


def redirected(caller: str, address: str, ports: list[int], destination: str):
    """Leads the connections that a machine makes to some ports of an address elsewhere."""
    calls = f"ip daddr {address} tcp dport {{ {', '.join(map(str, ports))} }}"
    return _chain(caller, f"type nat hook output priority -100; {calls} dnat to {destination};")


@contextmanager
def _chain(machine: str | None, chain: str):
    nft = [*inside(machine), "nft"] if machine else ["nft"]
    table = f"table ip fault{next(_tables)}"
    subprocess.run([*nft, f"{table} {{ chain fault {{ {chain} }}; }}"], check=True)
    try:
        yield
    finally:
        subprocess.run([*nft, f"delete {table}"], check=True)


@contextmanager
def throttled(name: str, mbit: int):
    """Caps a machine's link, each way."""
    ends = [f"tc qdisc {{}} dev {name} root", f"{' '.join(inside(name))} tc qdisc {{}} dev eth0 root"]
    shell("\n".join(f"{end.format('add')} tbf rate {mbit}mbit burst 128kb latency 50ms" for end in ends))
    try:
        yield
    finally:
        shell("\n".join(end.format("delete") for end in ends))
