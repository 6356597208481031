"""`drain --wait` returns when the node holds nothing that is needed. Ending with an error is fair too."""

import signal
import time

import pytest

from .rigs import Cluster, signal_process, until, wait_for


@pytest.mark.xfail(reason="`drain --wait` never returns if the node dies")
def test_a_drain_ends_when_its_node_has_died_and_the_copies_are_rebuilt():
    cluster = Cluster(4)
    cluster.run("load", "g", "--model", "chung-lu", "--edges", "1e5")
    sick = cluster.nodes()[3]
    # The pause keeps the drain from ending before the node dies.
    signal_process(sick, signal.SIGSTOP)
    drain = cluster.start("drain", sick["id"], "--wait")
    until("the drain to begin", lambda: cluster.nodes()[3]["state"] == "draining", seconds=6)
    cluster.kill(sick)
    time.sleep(2)
    until("the copies to be rebuilt", lambda: cluster.status()["under_replicated"] == 0)

    assert wait_for(lambda: drain.poll() is not None, 30), "it still waits 30 s after the last repair"
