"""A leader is cut off from etcd and the nodes, but not from clients. Its successor issues a token."""

import pytest

from .rigs import Machines, until
from .rigs.cluster import http


@pytest.mark.needs("etcd", "nft")
def test_a_leader_that_is_cut_off_does_not_call_its_successors_token_wrong() -> None:
    cluster = Machines(2)
    cluster.user("ann")
    old = until("a leader", cluster.leader)
    others = [head for head in cluster.heads if head is not old]
    urls = ",".join(f"http://{head.address}:7400" for head in others)
    with old.cut_off_from(others + cluster.workers):
        token = cluster.json("token", "issue", "ann", "--cluster", urls)["token"]
        status, text = http(f"http://{old.address}:7400/v1/jobs", token)
        assert status == 503, f"the old leader answers {status}: {text}"
        wrong = cluster.attempt("jobs", "--cluster", urls, token="wrong")
        assert "the token is wrong" in wrong.stderr, f"the new leader says of a wrong token: {wrong.stderr}"
