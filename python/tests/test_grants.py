"""Grants, and loads that are repeated."""

import time
from pathlib import Path

import pytest

import phantom


def test_a_user_reads_only_what_has_been_granted(cluster: phantom.LocalCluster, name: str) -> None:
    cluster.load(name, {"src": [1], "dst": [2]}, {"id": [1, 2], "team": ["a", "b"], "pay": [5, 6]})
    remote = phantom.connect(cluster.dir, token=cluster._command("token issue", name)["token"])
    with pytest.raises(phantom.NotFound):
        remote.graph(name)

    cluster.grant(name, name)
    graph = remote.graph(name)
    grant = cluster.grant(name, name, except_="pay")
    assert remote.grants() == [grant] and grant["except"] == ["pay"]
    assert list(remote.graph(name).columns) == ["team"]
    job = graph.cc(where="team = 'a'").wait()
    with pytest.raises(phantom.PhantomError, match="`pay` has not been granted"):
        graph.cc(where="pay > 5")

    cluster.revoke(name, name)
    assert remote.graphs() == {}
    assert job.to_arrow()["id"].to_pylist() == [1]


def test_a_load_can_be_repeated_and_a_batch_awaits_only_a_recent_one(
    cluster: phantom.LocalCluster, name: str, tmp_path: Path
) -> None:
    edges = tmp_path / "edges.csv"
    edges.write_text("src,dst\n1,2\n")
    graph = cluster.load(name, edges)
    assert graph.source and graph.source["files"]["edges"] == [str(edges)]
    assert graph.loaded_at and abs(graph.loaded_at / 1000 - time.time()) < 600

    jobs = [{"name": "parts", "algorithm": "cc"}]
    time.sleep(2)
    with pytest.raises(phantom.Conflict, match="not been loaded lately"):
        cluster.submit(name, jobs, await_load=1)
    cluster.submit(name, jobs).wait()
    assert cluster.load(name, edges) == graph
