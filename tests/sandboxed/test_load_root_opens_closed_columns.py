"""A user loads input from a load root while the operator has no snapshot of it, though a column is closed to her."""

import pytest

from .rigs import SCRATCH, Cluster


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
