"""Bob's job reaches a node's memory limit for a moment, while Ann's long, small job runs."""

from .rigs import ENDLESS, Cluster, until, wait_for, write_file
from .rigs.sizing import SPREAD, load_busy_pair, restart_with_mib

SEARCH = {"name": "near", "user": "cy", "algorithm": "bfs", "sources": [1], "max_depth": 3}


def test_a_short_search_starts_after_another_users_job_reached_the_limit() -> None:
    cluster = Cluster(8, "--memory", "600MiB", "--failure-timeout", "30s")
    load_busy_pair(cluster, "payments", 9_000_000)
    edges = "".join(f"{row % 5000},{row * 7 % 4999}\n" for row in range(40_000))
    cluster.run("load", "small", "--edges", write_file(f"src,dst\n{edges}"))
    restart_with_mib(cluster, 136)
    cluster.run("submit", "small", cluster.batch(ENDLESS | {"user": "ann"}))
    until("Ann's job to run", lambda: cluster.job("endless")["state"] == "running")

    for _ in range(3):
        bobs = cluster.attempt(
            "submit", "payments", cluster.batch(SPREAD | {"user": "bob"}), "--wait", seconds=15
        )
        if bobs.returncode or cluster.job("endless")["resumed_from"]:
            break
    cluster.attempt("cancel", cluster.job("spread")["id"], seconds=10)

    cluster.run("submit", "small", cluster.batch(SEARCH))
    has_begun = wait_for(lambda: cluster.job("near")["state"] != "queued", 15)
    assert has_begun, f"after 15 s the search still waits: {cluster.job('near').get('waiting')}"
