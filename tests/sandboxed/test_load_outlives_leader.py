"""The leader is lost during a load, and the next one is asked for it again."""

import os
import re
import signal
from pathlib import Path

from .rigs import Cluster, require, until, write_file
from .rigs.cluster import signal_process

ROWS = 500_000


def payments(payees: int) -> str:
    return "src,dst,note\n" + "".join(f"{row + 10},{row % payees},{'x' * 300}\n" for row in range(ROWS))


def load_under_two_leaders(is_rewritten: bool) -> tuple[int, float]:
    """Gives the number of payees in the snapshot, and how many times over the nodes have read the file."""
    cluster = Cluster(3, "--failure-timeout", "60s")
    edges = Path(write_file(payments(5)))
    counters = [Path(f"/proc/{node['pid']}/io") for node in cluster.nodes()]

    def readings() -> float:
        counts = [re.findall(r"rchar: (\d+)", counter.read_text())[0] for counter in counters]
        return sum(map(int, counts)) / edges.stat().st_size

    leader = cluster.coordinator()
    before = readings()
    load = cluster.start("load", "g", "--edges", edges)
    until("the reading to begin", lambda: readings() > before + 0.05, step=0.001)
    signal_process(leader, signal.SIGSTOP)
    until("the reading to end", lambda: readings() >= before + 1)
    require(not cluster.logged("a load has ended"), "the load ended too soon")
    if is_rewritten:
        old = edges.stat()
        edges.write_text(payments(7))
        os.utime(edges, ns=(old.st_atime_ns, old.st_mtime_ns))
        require(edges.stat().st_size == old.st_size, "the size has changed")
    cluster.kill(leader)
    cluster.revive(leader)
    assert load.wait() == 0, "the load failed"
    (graph,) = cluster.json("graphs")
    assert (graph["edges"], graph["repeated_edges"]) == (ROWS, 0), "rows were lost or doubled"
    return graph["vertices"] - ROWS, readings() - before


def test_the_next_leader_goes_on_from_the_edges_that_were_read() -> None:
    payees, readings = load_under_two_leaders(is_rewritten=False)
    assert payees == 5 and readings < 1.5, f"{payees} payees, from {readings:.2f} readings of the file"


def test_a_file_that_was_rewritten_with_the_same_size_and_time_is_read_again() -> None:
    assert load_under_two_leaders(is_rewritten=True)[0] == 7, "the snapshot has rows of the old file"
