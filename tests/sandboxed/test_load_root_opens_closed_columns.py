"""A user loads a closed column from a load root in one of the ways that the check of her load misses."""

import pytest

from .rigs import SCRATCH, Cluster, require


def check_closed(was_loaded: bool) -> None:
    root = SCRATCH / "root"
    root.mkdir()
    (root / "pay.csv").write_text("src,dst,wage\n1,2,4711\n")
    cluster = Cluster(2, "--load-root", str(root))
    source = ["--edges", str(root / "pay.csv"), "--edge-columns", "wage"]
    eve = cluster.user("eve")
    cluster.run("grant", "*", "--user", "eve", "--except", "wage", "--allow-unknown-columns")
    if was_loaded:
        cluster.run("load", "pay", *source)
        cluster.run("rm", "--graph", "pay")
    cluster.attempt("load", "mine", *source, token=eve, seconds=60)
    cluster.run("load", "pay", *source)
    rows = cluster.attempt("edges", "mine", "--at", "1", token=eve, seconds=60)
    assert "4711" not in rows.stdout, f"she has read: {rows.stdout}"


@pytest.mark.known_issue("load-root-opens-closed-columns")
def test_a_closed_column_cannot_be_loaded_first() -> None:
    check_closed(was_loaded=False)


@pytest.mark.known_issue("removed-snapshot-opens-closed-file")
def test_a_closed_column_cannot_be_loaded_once_its_snapshot_is_removed() -> None:
    check_closed(was_loaded=True)


@pytest.mark.known_issue("closed-file-opens-beside-broken-link")
def test_a_closed_column_cannot_be_loaded_beside_a_broken_link() -> None:
    root = SCRATCH / "root"
    (root / "monday").mkdir(parents=True)
    (root / "monday/pay.csv").write_text("src,dst,wage\n1,2,4711\n")
    cluster = Cluster(2, "--load-root", str(root))
    eve = cluster.user("eve")
    cluster.run("load", "pay", "--edges", root / "*/pay.csv", "--edge-columns", "wage")
    cluster.run("grant", "*", "--user", "eve", "--except", "wage")
    load = ["load", "mine", "--edges", str(root / "monday/pay.csv"), "--edge-columns", "wage"]
    require(cluster.attempt(*load, token=eve, seconds=60).returncode, "the file was never closed")
    (root / "latest").symlink_to("gone")
    assert cluster.attempt(*load, token=eve, seconds=60).returncode, "she has loaded it"
