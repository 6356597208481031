"""A node that fails again and again is given no work, so that the others can finish."""

import time

import pytest

from .rigs import Cluster, require

GRAPH = ["--model", "chung-lu", "--edges", "2e7"]


@pytest.mark.xfail(reason="each small job forgives a node in a crash loop, and each crash stops every load")
@pytest.mark.slow
def test_a_load_ends_beside_a_node_in_a_crash_loop():
    cluster = Cluster(4, "--memory", "8GiB")
    cluster.run("load", "small", "--model", "payments", "--edges", "1e4")
    began = time.monotonic()
    cluster.run("load", "undisturbed", *GRAPH)
    usual = time.monotonic() - began
    cluster.run("rm", "--graph", "undisturbed")
    require(usual < 40, f"the load takes {usual:.0f} s with no fault")

    small = cluster.batch({"name": "components", "algorithm": "cc"})
    load = cluster.start("load", "tonight", *GRAPH)
    patience = min(120, 8 * usual)
    deadline = time.monotonic() + patience
    kills = 0
    while load.poll() is None and time.monotonic() < deadline:
        cluster.run("submit", "small", small, "--wait")
        cluster.restart_node(3)
        kills += 1
    assert load.poll() == 0, f"a load of {usual:.0f} s is not done after {patience:.0f} s and {kills} kills"
