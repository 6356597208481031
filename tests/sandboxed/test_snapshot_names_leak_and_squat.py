"""A user loads under the name of a snapshot of which she has no grant."""

from .rigs import Cluster


def test_a_snapshot_that_was_not_granted_seems_absent_to_a_load() -> None:
    cluster = Cluster(2)
    load = ["load", "merger", "--model", "chung-lu", "--edges", "1e3"]
    cluster.run(*load)
    eve = cluster.user("eve")
    cluster.run("revoke", "*", "--user", "eve")
    hers = cluster.attempt(*load, token=eve, seconds=100)
    assert "exists" not in hers.stderr, f"she was told: {hers.stderr}"
    assert hers.returncode == 0, hers.stderr
