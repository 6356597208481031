"""Gives a new cluster the uptime of an old one, by which it times receipts and results."""

from random import Random

from ..client import Client, until
from .clock import Clock
from .cluster import Cluster

MINUTE = 60
DAY = 86_400
AGES = [0, 25 * MINUTE, 2 * DAY, 100 * DAY]
"""In seconds. A receipt is recent for 20 minutes, and is kept for a day."""


def age_of(seed: int) -> int:
    return Random(f"{seed} age").choice(AGES)


def grow_old(cluster: Cluster, client: Client, seconds: int) -> None:
    """One coordinator leads alone while its clock leaps. Those that follow it have the real clock."""
    folder = cluster.record.folder / "age"
    folder.mkdir()
    clock = Clock(folder)
    first = cluster.coordinators[0]
    argv = first.argv
    for coordinator in cluster.coordinators:
        coordinator.kill()
    # It must come after its machine's clock, if that has one, to take its place.
    position = argv.index("prlimit")
    first.argv = [*argv[:position], *clock.install(), *argv[position:]]
    first.start()
    until("a leader to age", lambda: cluster.is_whole(client.ask("/v1/status")))
    clock.leap(seconds)
    # Any write records the uptime.
    client.insist("POST", "/v1/quotas", {"user": None, "limits": {}})
    first.kill()
    first.argv = argv
    for coordinator in cluster.coordinators:
        coordinator.start()
    uptime = until("a leader of the aged cluster", client.uptime)
    assert uptime >= seconds, f"the cluster is only {uptime} s old"
    cluster.record.write("aged", seconds=uptime)
