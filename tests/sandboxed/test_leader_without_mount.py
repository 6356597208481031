"""The leader has only the bare mount point of a share that is still empty."""

import pytest

from .rigs import SCRATCH, Cluster, until, write_file


@pytest.mark.needs("root")
def test_a_leader_that_lacks_an_empty_share_writes_nothing_on_its_own_disk():
    shared, own_disk = SCRATCH / "shared", SCRATCH / "own"
    shared.mkdir()
    own_disk.mkdir()
    cluster = Cluster(2, "--export-root", shared)
    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    ann = cluster.user("ann")
    cluster.run("submit", "g", cluster.batch({"name": "cc", "algorithm": "cc"}), "--wait", token=ann)
    leader = cluster.coordinator()
    cluster.kill(leader)
    hide = ["unshare", "--mount", "sh", "-c", f'mount --bind {own_disk} {shared} && exec "$@"', "sh"]
    cluster.revive({"command": hide + leader["command"]})
    until("the leader", lambda: cluster.attempt("graphs").returncode == 0)
    until("the nodes", lambda: all(node["state"] == "up" for node in cluster.nodes()))

    export = cluster.attempt("export", cluster.job("cc")["id"], "--to", shared / "ann", token=ann)
    assert export.returncode == 0, f"the export failed: {export.stderr[-200:]}"
    assert (shared / "ann/cc/_SUCCESS").exists() and (shared / "ann/.owner-ann").exists()
    assert not list(own_disk.iterdir()), "the leader wrote on its own disk"
