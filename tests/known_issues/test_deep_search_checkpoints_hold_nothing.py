"""A failure costs only the supersteps since `checkpointed_superstep`, however deep the search."""

import random

import pytest

from .rigs import Cluster, require, until, write_file

DIAMONDS = 720
CHAIN = 8000


def deep_graph() -> str:
    """Diamonds, each of which doubles the shortest paths, and then a long chain."""
    first = 3 * DIAMONDS
    chain = range(first, first + CHAIN)
    edges = [(v + a, v + b) for v in range(0, first, 3) for a, b in ((0, 1), (0, 2), (1, 3), (2, 3))]
    edges += [(v, v + 1) for v in chain]
    # Edges that lead back change no distance, but keep the chain from being placed on one node.
    dice = random.Random(1)
    edges += [(v, dice.randrange(v)) for v in chain for _ in range(20)]
    return write_file("src,dst\n" + "".join(f"{u},{v}\n" for u, v in edges))


@pytest.mark.xfail(reason="checkpoints leave out the tail of a deep search")
def test_deep_betweenness_does_not_repeat_the_supersteps_before_its_checkpoint():
    cluster = Cluster(3)
    cluster.run("load", "g", "--edges", deep_graph())
    batch = cluster.batch({"name": "deep", "algorithm": "betweenness", "sources": [0]})
    submit = ["submit", "g", batch, "--groups", 1, "--checkpoint-every", 500]
    cluster.run(*submit, "--wait")
    whole = cluster.job("deep")["superstep"]

    cluster.run(*submit)
    until(
        "a late checkpoint",
        lambda: (cluster.job("deep")["checkpointed_superstep"] or 0) >= 0.6 * whole,
        step=0.02,
    )
    # Only the leader is restarted, so that the layout, and the number of supersteps, stay the same.
    cluster.restart_coordinator()
    job = until("the job to end", lambda: cluster.ended("deep"), seconds=120)
    require(job["state"] == "done", f"the job failed: {job['error']}")
    require(any(job["resumed_from"]), "the job did not resume from a checkpoint")

    resumed = job["resumed_from"][-1]
    more = job["superstep"] - resumed
    assert more <= whole - resumed + whole / 4, f"it resumed from {resumed} of {whole}, and took {more} more"
