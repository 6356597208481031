"""A job reads the times of payments, of which one pair of accounts has millions."""

from .rigs import Cluster, peak_mib
from .rigs.sizing import SPREAD, load_busy_pair, restart_with_mib

LIMIT = 136


def test_the_node_of_a_busy_pair_keeps_to_its_memory() -> None:
    cluster = Cluster(12, "--memory", "600MiB", "--failure-timeout", "30s")
    load_busy_pair(cluster, "payments", 11_000_000)
    restart_with_mib(cluster, LIMIT)
    nodes = cluster.nodes()
    cluster.attempt("submit", "payments", cluster.batch(SPREAD), "--wait", seconds=40)
    peak = max(map(peak_mib, nodes))
    assert peak <= LIMIT, f"under --memory {LIMIT}MiB a node held {peak} MiB"
