"""A user who has long jobs running asks for a short search on a snapshot that has no layout."""

import time

import pytest

from .rigs import ENDLESS, Cluster, wait_for


@pytest.mark.known_issue("short-search-waits-for-layout")
def test_a_short_search_starts_at_once_on_a_snapshot_that_has_not_been_used_lately() -> None:
    cluster = Cluster(2, "--memory", "2GiB")
    for night in range(5):
        cluster.run("load", f"night{night}", "--model", "payments", "--edges", "1e5")
    ann = cluster.user("ann")
    long = [ENDLESS | {"name": f"long{n}", "direction": "both", "damping": 0.9 + n / 100} for n in range(6)]
    cluster.run("submit", "night4", cluster.batch(*long), token=ann)
    time.sleep(8)
    search = {"name": "near", "algorithm": "bfs", "sources_where": "risk > 0.99", "max_depth": 2}
    cluster.run("submit", "night0", cluster.batch(search), token=ann)
    has_started = wait_for(lambda: cluster.job("near")["state"] != "queued", 20, step=1)
    assert has_started, f"it is still queued after 20 s: {cluster.job('near')['waiting']}"
