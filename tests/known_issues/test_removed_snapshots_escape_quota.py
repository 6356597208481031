"""A quota bounds what one user accumulates, with the ids that a removed snapshot keeps for its results."""

import subprocess

import pytest

from .rigs import Cluster, require, wait_for

QUOTA_MIB = 64


def mib_under(folder: str) -> int:
    return int(subprocess.run(["du", "-sm", folder], capture_output=True).stdout.split()[0])


@pytest.mark.xfail(reason="the ids of a removed snapshot count against no quota")
@pytest.mark.slow
def test_loading_and_removing_snapshots_does_not_fill_the_disks():
    cluster = Cluster(2, threads=2)
    intruder = cluster.user("intruder")
    cluster.run("quota", "set", "--user", "intruder", f"stored_bytes={QUOTA_MIB}MiB")
    empty = cluster.batch({"name": "nothing", "algorithm": "cc", "where": "FALSE"})
    graph = ["--model", "payments", "--edges", 1, "--vertex-count", 1_300_000]
    for seed in range(25):
        if cluster.attempt("load", "g", *graph, "--seed", seed, token=intruder).returncode:
            require(seed > 0, "the first load was refused")
            break
        cluster.attempt("submit", "g", empty, "--wait", token=intruder)
        cluster.run("rm", "--graph", "g", token=intruder)

    # Each of two nodes has one copy of everything. Deleted files get time to go.
    folder = cluster.nodes()[0]["dir"]
    is_bounded = wait_for(lambda: mib_under(folder) <= 2 * QUOTA_MIB, 20, step=1)
    assert is_bounded, f"one copy takes {mib_under(folder)} MiB under a quota of {QUOTA_MIB}"
