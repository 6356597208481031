"""Copies on disks that hang do not count, however many disks do."""

import time

import pytest

from .rigs import SCRATCH, Cluster, ext4, frozen, run, until, wait_for


def is_hung(node: dict) -> bool:
    return "stopped answering" in (node["slow"] or "")


@pytest.mark.needs("root", "mkfs.ext4", "fsfreeze")
def test_status_admits_that_copies_are_missing_while_most_disks_hang():
    cluster = Cluster(3)
    cluster.run("down", "--dir", cluster.folder)
    disk = ext4("shared")
    for name in ["node-0", "node-1"]:
        run("cp", "-a", cluster.folder / name, disk)
        run("mount", "--bind", disk / name, cluster.folder / name)
        (disk / f"{name}.log").touch(mode=0o600)
        run("mount", "--bind", disk / f"{name}.log", cluster.folder / f"logs/{name}.log")
    cluster.run("up", "--dir", cluster.folder)
    cluster.run("load", "g", "--model", "rmat", "--edges", "1e4")
    cluster.run("submit", "g", cluster.batch({"name": "earlier", "algorithm": "kcore"}), "--wait")
    earlier = cluster.job("earlier")["id"]

    with frozen(disk):
        # The batch is not confirmed until most disks have its stamp.
        batch = cluster.batch({"name": "components", "algorithm": "cc"})
        submission = cluster.start("submit", "g", batch, "--wait")
        until("two disks to be found hung", lambda: sum(map(is_hung, cluster.nodes())) == 2, seconds=120)
        is_admitted = wait_for(lambda: cluster.status()["under_replicated"] > 0, 5)
        # The nodes' logs are on the frozen disk too.
        is_any_down = wait_for(lambda: any(node["state"] != "up" for node in cluster.nodes()), 30)
        early = submission.poll()
        download = cluster.attempt("result", earlier, "--out", SCRATCH / "out", seconds=30)
        thawed_at = time.time()
    assert is_admitted, "two disks of three hang, and `under_replicated` is 0"
    assert not is_any_down, "a node fell silent while its disk hung"
    assert early is None, f"`submit --wait` exits with {early} with one sound disk"
    assert download.returncode == 0, f"a result on the frozen disks cannot be read: {download.stderr}"
    job = wait_for(lambda: cluster.ended("components"), 60)
    assert job and job["state"] == "done", f"after the thaw the job is {job}"
    assert job["ended_at"] / 1000 > thawed_at - 1, "the job was done with one sound disk"
