"""Machines restart in turn, more often than a load reaches a point from which it can go on."""

import functools
import itertools
import time
from pathlib import Path
from typing import Any

import pytest

from .rigs import Cluster, until, wait_for

GRAPH = ["--model", "rough", "--edges", "4e6"]


@pytest.mark.known_issue("faults-outpace-a-load")
def test_a_load_ends_although_a_machine_restarts_every_eighth_of_its_usual_time() -> None:
    cluster = Cluster(6)

    def running(number: int) -> dict[str, Any] | None:
        node = cluster.nodes()[number]
        return node if Path(f"/proc/{node['pid']}").exists() else None

    began = time.monotonic()
    cluster.run("load", "usual", *GRAPH)
    usual = time.monotonic() - began
    deadline = time.monotonic() + min(6 * usual, 60)
    load = cluster.start("load", "faulty", *GRAPH)
    victims = itertools.cycle(range(6))
    while not wait_for(lambda: load.poll() is not None, usual / 8, step=0.01) and time.monotonic() < deadline:
        node = until("a node to return", functools.partial(running, next(victims)))
        cluster.kill(node)
        cluster.revive(node)
    assert load.poll() == 0, f"a load of {usual:.1f} s has not ended"
