"""A load is cancelled under a new leader, which has not yet heard from that load's client."""

import signal

from .rigs import Cluster, wait_for


def test_a_load_can_be_cancelled_just_after_the_leader_has_changed() -> None:
    cluster = Cluster(2)
    load = cluster.start("load", "g", "--model", "chung-lu", "--edges", "4e6")
    wait_for(lambda: load.poll() is not None or cluster.json("loads"), 30, step=0.02)
    # The pause stands for the time that the new leader would take to survey a large input.
    load.send_signal(signal.SIGSTOP)
    cluster.restart_coordinator()
    if cluster.json("graphs"):
        return  # The load ended too soon.
    cancel = cluster.attempt("cancel", "--load", "g", seconds=20)
    load.send_signal(signal.SIGCONT)
    wait_for(lambda: load.poll() is not None, 60)
    assert not cluster.json("graphs"), f"the snapshot is listed, after `cancel` said: {cancel.stderr}"
