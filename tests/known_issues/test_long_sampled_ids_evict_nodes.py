"""A bad job fails alone, and evicts no node. This one's list of sampled ids is too large for a message."""

import pytest

from .rigs import Cluster, require, until, write_file

VERTICES = 10_000
ID_BYTES = 30_000


@pytest.mark.xfail(reason="an answer that is too large to send ends its node's session")
def test_a_job_that_samples_very_long_ids_evicts_no_node():
    cluster = Cluster(3, "--memory", "3GiB")
    pairs = (f"{v:0{ID_BYTES}}x,{v + 1:0{ID_BYTES}}x\n" for v in range(0, VERTICES, 2))
    edges = write_file("src,dst\n" + "".join(pairs))
    batch = cluster.batch({"name": "all", "algorithm": "betweenness", "samples": VERTICES})
    # To refuse such ids, or such a job, is fair.
    if cluster.attempt("load", "g", "--edges", edges).returncode:
        return
    require(not cluster.logged("a node has failed"), "a node failed before the job")
    # With three groups, one node has all the vertices of a piece.
    if cluster.attempt("submit", "g", batch, "--groups", 3, token=cluster.user("analyst")).returncode:
        return

    until("the job's answer", lambda: cluster.logged("a node has failed") or cluster.ended("all"), seconds=90)
    assert not cluster.logged("a node has failed"), "a node was taken for failed, though none was killed"
