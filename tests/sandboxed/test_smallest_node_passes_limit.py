"""Nodes with the least `--memory` that is accepted send very large blobs to clients and to each other."""

import os
import re
import shutil
from pathlib import Path

from .rigs import SCRATCH, Cluster, until, write_file

LIMIT_KIB = 24 << 10


def peak_kib(node: dict) -> int:
    return int(re.findall(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{node['pid']}/status").read_text())[0])


def test_the_smallest_nodes_stay_within_their_limit_through_downloads_and_repair():
    cluster = Cluster(3, threads=2)
    edges = "".join(f"v{os.urandom(4 << 20).hex()},v\n" for _ in range(16))
    cluster.run("load", "g", "--edges", write_file(f"src,dst\n{edges}"))
    cluster.run("submit", "g", cluster.batch({"name": "j", "algorithm": "degree"}), "--wait")
    cluster.run("down", "--dir", cluster.folder)
    shutil.rmtree(cluster.folder / "node-0/data")
    cluster.run("up", "--dir", cluster.folder, "--memory", f"{LIMIT_KIB}KiB")

    for download in [cluster.start("result", 1, "--out", SCRATCH / name) for name in "ab"]:
        download.wait()
    until("the copies to be rebuilt", lambda: cluster.status()["under_replicated"] == 0)
    peak = max(map(peak_kib, cluster.nodes()))
    assert peak <= LIMIT_KIB, f"a node reached {peak} KiB of {LIMIT_KIB}"
