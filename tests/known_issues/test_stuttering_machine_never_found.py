"""A slow machine is noticed in a few seconds, and the cluster works without it.

This one's pauses are too long for it to be measured, and too short for the failure timeout.
"""

import signal
import threading
import time

import pytest

from .rigs import ENDLESS, Cluster, require, signal_process, until, wait_for


def stutter(node: dict):
    while True:
        signal_process(node, signal.SIGSTOP)
        time.sleep(2)
        signal_process(node, signal.SIGCONT)
        time.sleep(0.03)


def supersteps_a_second(cluster: Cluster) -> float:
    first = cluster.job("endless")["superstep"]
    began = time.monotonic()
    time.sleep(10)
    return (cluster.job("endless")["superstep"] - first) / (time.monotonic() - began)


@pytest.mark.xfail(reason="a machine that pauses for 2 s at a time is never left out")
@pytest.mark.slow
def test_a_machine_that_stutters_is_named_or_does_little_harm():
    cluster = Cluster(5, "--memory", "256MiB")
    cluster.run("load", "g", "--model", "payments", "--edges", "1e5")
    cluster.run("submit", "g", cluster.batch(ENDLESS))
    until("the job to run", lambda: cluster.job("endless")["superstep"])
    healthy = supersteps_a_second(cluster)

    def is_named():
        node = cluster.nodes()[0]
        return node["slow"] or node["state"] != "up"

    require(not is_named(), "the machine was called slow before it stuttered")
    threading.Thread(target=stutter, args=[cluster.nodes()[0]], daemon=True).start()
    if not wait_for(is_named, 45, step=1):
        sick = supersteps_a_second(cluster)
        assert sick >= healthy / 5, f"supersteps fell from {healthy:.0f} a second to {sick:.1f}"
