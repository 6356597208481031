"""Nodes that a test starts beside those of `phantom up`."""

from typing import Any

from .cluster import SCRATCH, Cluster


def add_node(cluster: Cluster, like: dict[str, Any], name: str, memory: str, *flags: str) -> None:
    """Starts a node with a machine and a folder of its own, and otherwise the flags of one of `status`."""
    command = [*like["command"], *flags]
    own = {"--name": name, "--machine": name, "--dir": str(SCRATCH / name), "--memory": memory}
    own |= {f"--{kind}-file": str(SCRATCH / f"{name}.{kind}") for kind in ("pid", "log")}
    for flag, value in own.items():
        command[command.index(flag) + 1] = value
    cluster.revive({"command": command})
