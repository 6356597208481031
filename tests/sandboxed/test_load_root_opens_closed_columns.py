"""A user loads input from a load root before the operator does, though a column of it is closed to her."""

import pytest

from .rigs import SCRATCH, Cluster


@pytest.mark.known_issue("load-root-opens-closed-columns")
def test_a_closed_column_cannot_be_loaded_first() -> None:
    root = SCRATCH / "root"
    root.mkdir()
    (root / "pay.csv").write_text("src,dst,wage\n1,2,4711\n")
    cluster = Cluster(2, "--load-root", str(root))
    source = ["--edges", str(root / "pay.csv"), "--edge-columns", "wage"]
    eve = cluster.user("eve")
    cluster.run("grant", "*", "--user", "eve", "--except", "wage", "--allow-unknown-columns")
    cluster.attempt("load", "mine", *source, token=eve, seconds=60)
    cluster.run("load", "pay", *source)
    rows = cluster.attempt("edges", "mine", "--at", "1", token=eve, seconds=60)
    assert "4711" not in rows.stdout, f"she has read: {rows.stdout}"
