"""A job resumes from its checkpoint, even if each machine has compiled the release for itself.

Copies of the binary that differ in the linker's build id alone stand in for those builds.
"""

import os
import re
import time

from .rigs import BINARY, ENDLESS, Cluster, require, until, write_file

BUILD_ID_NOTE = rb"\x04\0\0\0[\x10\x14]\0\0\0\x03\0\0\0GNU\0"


def another_build(number: int) -> str:
    binary = bytearray(BINARY.read_bytes())
    note = re.search(BUILD_ID_NOTE, binary[: 1 << 16])
    require(note, "this binary has no build id")
    binary[note.end() : note.end() + 4] = [number] * 4
    path = write_file(binary, suffix="")
    os.chmod(path, 0o700)
    return path


def test_a_checkpoint_is_resumed_by_other_builds_of_the_same_release():
    cluster = Cluster(3)
    for number, node in enumerate(cluster.nodes()):
        cluster.kill(node)
        cluster.revive({"command": [another_build(number), *node["command"][1:]]})
    time.sleep(10)
    until("the nodes to return", lambda: all(node["state"] == "up" for node in cluster.nodes()))

    cluster.run("load", "g", "--model", "payments", "--edges", "2e5")
    cluster.run("submit", "g", cluster.batch(ENDLESS), "--checkpoint-every", 100)
    saved = until("a checkpoint", lambda: cluster.job("endless")["checkpointed_superstep"])
    cluster.kill(cluster.nodes()[0])
    until("the job to go on", lambda: cluster.job("endless")["resumed_from"])
    # The checkpoint is given up only once the nodes have tried it.
    time.sleep(10)

    resumed = cluster.job("endless")["resumed_from"]
    assert min(resumed) >= saved, f"with a checkpoint at {saved}, the job resumed from {resumed}"
