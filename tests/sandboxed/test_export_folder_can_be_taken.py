"""Someone who can write in Bob's export folder marks it as Eve's too."""

import pytest

from .rigs import SCRATCH, Cluster, write_file


@pytest.mark.known_issue("export-folder-can-be-taken")
def test_a_planted_mark_gives_nobody_anothers_folder() -> None:
    root = SCRATCH / "root"
    root.mkdir()
    cluster = Cluster(2, "--export-root", str(root))
    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    bob, eve = cluster.user("bob"), cluster.user("eve")
    for name, token in ("his", bob), ("hers", eve):
        cluster.run("submit", "g", cluster.batch({"name": name, "algorithm": "cc"}), "--wait", token=token)
    cluster.run("export", "1", "--to", root / "bob", token=bob)
    (root / "bob" / ".owner-eve").touch()
    export = cluster.attempt("export", "2", "--to", root / "bob", token=eve, seconds=60)
    assert export.returncode != 0, "Eve has exported into Bob's folder"
