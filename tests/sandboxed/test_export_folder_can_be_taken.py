"""Someone who can write in Bob's export folder marks it as Eve's too."""

import os

from .rigs import SCRATCH, Cluster, write_file


def test_a_mark_that_another_account_has_planted_gives_nobody_a_folder() -> None:
    root = SCRATCH / "root"
    root.mkdir()
    cluster = Cluster(2, "--export-root", str(root))
    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    bob, eve = cluster.user("bob"), cluster.user("eve")
    for name, token in ("his", bob), ("hers", eve):
        cluster.run("submit", "g", cluster.batch({"name": name, "algorithm": "cc"}), "--wait", token=token)
    cluster.run("export", "1", "--to", root / "bob", token=bob)
    mark = root / "bob" / ".owner-eve"
    mark.touch()
    os.chown(mark, 1234, -1)
    export = cluster.attempt("export", "2", "--to", root / "bob", token=eve, seconds=60)
    assert "is not yours" in export.stderr, f"Eve was not kept out of Bob's folder: {export.stderr}"
