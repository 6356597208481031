"""A load hangs on a mount that only the coordinator can read, and a sound load is asked for after it."""

import os
import shlex
import subprocess
import time

import pytest

from .rigs import SCRATCH, Cluster, require, until, write_file


@pytest.mark.slow
def test_a_sound_load_does_not_wait_for_one_that_hangs():
    shared = SCRATCH / "shared"
    shared.mkdir()
    (shared / "edges.csv").write_text("src,dst\n1,2\n")
    cluster = Cluster(2, "--memory", "1GiB")
    nodes = cluster.nodes()
    for node in nodes:
        cluster.kill(node)

    # The nodes come back with mounts of their own.
    require(os.path.exists("/dev/fuse"), "there is no FUSE")
    server = os.open("/dev/fuse", os.O_RDWR)
    mount = f"mount -i -t fuse -o fd={server},rootmode=40000,user_id=0,group_id=0 dead {shared}"
    both = " & ".join(shlex.join(node["command"]) for node in nodes)
    until("the nodes to be missed", lambda: all(node["state"] != "up" for node in cluster.nodes()))
    subprocess.Popen(["unshare", "--mount", "sh", "-ec", f"{mount}; {both}"], pass_fds=[server])
    until("the nodes to return", lambda: all(node["state"] == "up" for node in cluster.nodes()))

    cluster.start("load", "hung", "--edges", shared / "edges.csv")
    time.sleep(2)

    load = cluster.attempt("load", "sound", "--edges", write_file("src,dst\n1,2\n"), seconds=30)
    assert load.returncode == 0, "the sound load had not ended after 30 s"
