"""A mount hangs from which the operator has loaded a column that is closed to a user."""

import os
import subprocess

from .rigs import SCRATCH, Cluster, require, run


def test_her_load_from_a_sound_root_does_not_wait_for_it() -> None:
    require(os.path.exists("/dev/fuse"), "there is no FUSE")
    root, shared = SCRATCH / "root", SCRATCH / "shared"
    root.mkdir()
    shared.mkdir()
    run("mount", "-t", "tmpfs", "shared", shared)
    for folder in root, shared:
        (folder / "pay.csv").write_text("src,dst,wage\n1,2,4711\n")
    cluster = Cluster(2, "--load-root", str(root))
    eve = cluster.user("eve")
    cluster.run("load", "pay", "--edges", shared / "pay.csv", "--edge-columns", "wage")
    cluster.run("grant", "*", "--user", "eve", "--except", "wage")

    server = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={server},rootmode=40000,user_id=0,group_id=0"
    subprocess.run(
        ["mount", "-i", "-t", "fuse", "-o", options, "dead", shared], pass_fds=[server], check=True
    )
    load = cluster.attempt("load", "mine", "--edges", root / "pay.csv", token=eve, seconds=90)
    assert load.returncode == 0, f"her load has not ended well: {load.stderr}"
