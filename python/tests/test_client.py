"""The client loads what analysts have, gives NetworkX's answers, and fails with typed errors."""

import datetime
import gc
import json
import os
import subprocess
import sys
from pathlib import Path

import networkx as nx
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import phantom
from phantom._command import binary

EDGES = {"src": [1, 2, 2, 3, -(2**63)], "dst": [2, 3, 3, 3, 2**63 - 1]}


def answer(job):
    table = job.to_arrow()
    return dict(zip(*(column.to_pylist() for column in table.columns), strict=True))


@pytest.fixture(scope="module")
def known(cluster):
    """A random graph with string ids, in NetworkX and in the cluster."""
    graph = nx.relabel_nodes(
        nx.gnm_random_graph(300, 900, seed=1, directed=True), lambda number: f"a{number}"
    )
    nx.set_node_attributes(graph, {vertex: i / 300 for i, vertex in enumerate(graph) if i % 7}, "risk")
    return graph, cluster.load("known", graph)


@pytest.mark.parametrize(
    "table", [dict, pa.table, pd.DataFrame, pl.DataFrame], ids=["dict", "arrow", "pandas", "polars"]
)
def test_tables_in_memory_load_and_leave_no_file(cluster, name, table):
    graph = cluster.load(name, table(EDGES), table({"id": [1, 9], "country": ["GB", None]}))
    assert (graph.vertices, graph.edges, graph.repeated_edges, graph.self_loops) == (6, 3, 1, 1)
    assert graph.columns == {"country": "text"}
    assert answer(graph.cc()) == {1: 1, 2: 1, 3: 1, 9: 9, -(2**63): -(2**63), 2**63 - 1: -(2**63)}
    assert not list(cluster.dir.glob("*.parquet"))


def test_only_a_named_pandas_index_is_a_column(cluster, name):
    vertices = pd.DataFrame({"id": [3, 1], "risk": [0.5, np.nan]}, index=[7, 4])
    for i, table in enumerate([vertices, vertices.set_index("id")]):
        graph = cluster.load(f"{name}{i}", EDGES, table)
        assert graph.columns == {"risk": "float"}
        assert answer(graph.cc(where="risk IS NOT NULL")) == {3: 3}


def test_a_column_that_is_left_out_is_named(cluster, name):
    with pytest.warns(UserWarning, match="`tags`"):
        assert cluster.load(name, EDGES, {"id": [1], "tags": [["new"]]}).columns == {}


def test_an_undirected_edge_goes_both_ways(cluster, name):
    assert answer(cluster.load(name, nx.path_graph(3)).bfs(np.int64(2))) == {2: 0, 1: 1, 0: 2}


def test_every_algorithm_agrees_with_networkx(known):
    whole, graph = known
    part = whole.subgraph(vertex for vertex, risk in whole.nodes(data="risk") if risk and risk >= 0.2)
    where, sources = "risk >= 0.2", sorted(part)[:5]
    distances = nx.multi_source_dijkstra_path_length(part.reverse(), sources, cutoff=3)
    assert answer(graph.bfs(pd.Series(sources), max_depth=3, direction="in", where=where)) == distances
    components = nx.weakly_connected_components(part)
    assert answer(graph.cc(where=where)) == {vertex: min(found) for found in components for vertex in found}
    components = nx.strongly_connected_components(part)
    assert answer(graph.scc(where=where)) == {vertex: min(found) for found in components for vertex in found}
    assert answer(graph.kcore(where=where)) == nx.core_number(nx.Graph(part))
    assert set(graph.kcore(3).to_pandas()["id"]) == set(nx.k_core(nx.Graph(whole), 3))
    scores = nx.betweenness_centrality_subset(part, sources, list(part))
    assert answer(graph.betweenness(sources, where=where)) == pytest.approx(scores, rel=1e-6, abs=1e-6)
    google = nx.google_matrix(part, alpha=0.5)
    ranks = dict(zip(part, np.linalg.matrix_power(google, 4).mean(axis=0), strict=True))
    assert answer(graph.pagerank(damping=0.5, iterations=4, where=where)) == pytest.approx(ranks, rel=2e-6)
    assert answer(graph.communities(iterations=2)).keys() == set(whole)
    found = graph.leiden(resolution=0, seed=3).to_pandas()
    assert dict(zip(found["id"], found["community"], strict=True)) == answer(graph.cc())


def test_results_of_several_columns_keep_their_nulls_and_report_their_iterations(cluster, name):
    graph = cluster.load(name, nx.DiGraph([("a", "b"), ("b", "c"), ("c", "a"), ("c", "d")]))
    assert graph.bfs("b", paths=True).to_arrow(top=2).to_pylist() == [
        {"id": "b", "distance": 0, "parent": None},
        {"id": "c", "distance": 1, "parent": "b"},
    ]
    degrees = graph.degree().to_pandas().set_index("id").loc["c"]
    assert dict(degrees) == {"in_degree": 1, "out_degree": 2, "in_rows": 1, "out_rows": 2}
    assert answer(graph.cycles(3, sources=["a", "d"])) == {"a": 3}
    assert graph.triangles().to_arrow(top=1).to_pylist() == [{"id": "a", "triangles": 1, "lcc": 0.5}]
    # On a cycle the start vector is already the answer.
    assert graph.pagerank(tolerance=1e-9, where="id <> 'd'").wait().report()["iterations"] == 1
    with pytest.warns(RuntimeWarning, match="did not converge"):
        assert graph.pagerank(tolerance=0, iterations=2).wait().report()["converged"] is False
    for algorithm, cause in {
        "degree": "unknown column `amount`",
        "pagerank": "no column `amount` for `weight`",
    }.items():
        with pytest.raises(phantom.PhantomError, match=cause):
            graph.submit([{"name": "sums", "algorithm": algorithm, "weight": "amount"}])["sums"].wait()


def test_the_leading_rows_come_with_their_properties(known):
    whole, graph = known
    job = graph.pagerank(where="risk > 0")
    top = job.to_pandas(top=3, with_columns="risk")
    assert list(top["id"]) == list(job.to_pandas().nlargest(3, "rank")["id"])
    assert list(top["risk"]) == [whole.nodes[vertex]["risk"] for vertex in top["id"]]


def test_an_id_that_is_missing_matches_no_row(cluster, name):
    search = cluster.load(name, EDGES).bfs(1, paths=True)
    parents = search.to_arrow()["parent"]
    for ids in [parents, parents.to_pylist(), search.to_pandas()["parent"]]:
        assert sorted(search.to_arrow(ids=ids)["id"].to_pylist()) == [1, 2]
    assert search.to_arrow(ids=[None, float("nan")]).num_rows == 0
    mixed = [{"ids": [None], "top": 2}, {"path_to": [None]}, {"top": []}]
    for mistake in [{"ids": [False]}, {"ids": [1.0]}, {"top": False}, {"path_to": False}, *mixed]:
        with pytest.raises(phantom.InvalidInput):
            search.to_arrow(**mistake)


def test_a_job_shows_progress_and_can_be_cancelled(cluster, known):
    job = known[1].pagerank(iterations=10**9)
    with pytest.raises(TimeoutError):
        job.wait(timeout=0)
    with pytest.raises(phantom.JobCancelled):
        job.wait(timeout=120, progress=lambda status: status.superstep > 0 and job.cancel())
    assert cluster.job(job.id).status().state == "cancelled"
    job.remove()
    with pytest.raises(phantom.NotFound):
        job.status()


def test_a_bad_job_fails_alone(known):
    jobs = [{"name": name, "algorithm": "bfs", "sources": [name]} for name in ("nobody", "a1")]
    batch = known[1].submit([*jobs, {"name": "odd", "algorithm": "cc", "colour": "red"}])
    with pytest.raises(phantom.JobFailed, match="nobody"):
        batch.wait()
    assert [status.state for status in batch.status()] == ["failed", "done", "failed"]
    assert answer(batch["a1"])["a1"] == 0
    assert batch.report()["done"] == 1
    batch["nobody"].remove()
    batch["odd"].remove()
    with pytest.raises(phantom.NotFound, match="nobody"):
        batch.wait()


def test_each_mistake_has_its_exception(cluster, known, tmp_path):
    (tmp_path / "bad.csv").write_text("src,dst\n1,2\n3,x\n")
    for exception, clue, mistake in [
        (phantom.InvalidInput, "bad.csv, line 3", lambda: cluster.load("bad", tmp_path / "bad.csv")),
        (phantom.InvalidInput, "as a table", lambda: cluster.load("bad", 42)),
        (phantom.InvalidInput, "all integers", lambda: cluster.load("bad", nx.grid_2d_graph(2, 2))),
        (phantom.InvalidInput, "mirroring=", lambda: cluster.load("bad", EDGES, mirroring="some")),
        (phantom.Conflict, "known", lambda: cluster.load("known", EDGES)),
        (phantom.NotFound, "bad", lambda: cluster.graph("bad")),
        (phantom.JobFailed, "unknown column `rsk`", lambda: known[1].cc(where="rsk > 0")),
        (phantom.JobFailed, "damping", lambda: known[1].pagerank(damping=1.5)),
        (phantom.AuthenticationFailed, "token", lambda: phantom.connect(cluster.dir, token="wrong")),
        (phantom.Unavailable, "cannot reach", lambda: phantom.connect("http://127.0.0.1:1", token="any")),
    ]:
        with pytest.raises(exception, match=clue):
            mistake()


def test_a_file_that_panics_the_parquet_decoder_ends_no_node(cluster):
    """The file is one of those that `no_damaged_byte_panics` makes, in the tables crate."""
    with pytest.raises(phantom.InvalidInput, match="damaged.parquet: cannot be read as Parquet"):
        cluster.load("damaged", EDGES, Path(__file__).with_name("damaged.parquet"))
    assert [(node["state"], node["failures"]) for node in cluster.status()["nodes"]] == [("up", 0)] * 3
    assert [node["slow"] for node in cluster.status()["nodes"]] == [None] * 3


def test_a_user_connects_by_url_and_is_held_to_their_rights(cluster, known, tmp_path):
    issue = [binary(), "--json", "--cluster", cluster.dir, "token", "issue", "ann"]
    issued = json.loads(subprocess.check_output(issue))
    remote = phantom.connect(cluster.status()["coordinators"][0]["url"], token=issued["token"])
    cluster.grant("known", "ann")
    assert remote.graph("known").cc().to_arrow().num_rows == 300
    with pytest.raises(phantom.InvalidInput, match="staging="):
        remote.load("mine", EDGES)
    with pytest.raises(phantom.Forbidden):
        remote.load("mine", tmp_path)


def test_a_cluster_with_a_folder_keeps_its_results(tmp_path):
    with phantom.local(nodes=2, dir=tmp_path / "cluster") as cluster:
        job = cluster.load("kept", EDGES).bfs(1).wait()
    with phantom.local(nodes=2, dir=tmp_path / "cluster") as cluster:
        assert answer(cluster.job(job.id)) == {1: 0, 2: 1, 3: 2}


def test_a_cluster_goes_on_when_the_object_that_started_it_is_dropped(tmp_path):
    for _ in range(2):
        cluster = phantom.local(nodes=2, threads=1, dir=tmp_path / "cluster")
        gc.collect()
    with cluster:
        assert answer(cluster.load("kept", EDGES).bfs(1)) == {1: 0, 2: 1, 3: 2}


def test_a_temporary_cluster_keeps_its_results_for_a_connection():
    script = """
import gc, phantom
cluster = phantom.local(2, threads=1)
cluster.load("g", {"src": [1], "dst": [2]}).cc().wait()
cluster = phantom.connect(cluster.dir)
gc.collect()
assert cluster.jobs()[0].to_arrow().num_rows == 2
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_another_users_snapshot_is_used_only_on_purpose(cluster, name):
    phantom_ = [binary(), "--json", "--cluster", cluster.dir]
    token = json.loads(subprocess.check_output([*phantom_, "token", "issue", "eve"]))["token"]
    load = [*phantom_, "load", name, "--model", "rmat", "--edges", "100"]
    subprocess.run(load, env={**os.environ, "PHANTOM_TOKEN": token}, check=True)
    with pytest.raises(phantom.PhantomError, match="loaded by the user eve"):
        cluster.graph(name).cc()
    assert cluster.graph(name, loaded_by="eve").cc().to_arrow().num_rows > 0

    unchosen = cluster.graph(name)
    own = cluster.load(name, 3000, model="rmat")
    hers = cluster.graph(name, loaded_by="eve")
    assert (cluster.graph(name), cluster.graphs()[f"{name}/eve"]) == (own, hers)
    assert [it.cc().to_arrow().num_rows for it in (own, hers)] == [own.vertices, hers.vertices]
    with pytest.raises(phantom.NotFound, match="means another snapshot"):
        unchosen.remove()
    hers.remove()
    assert [graph.user for graph in cluster.graphs().values() if graph.name == name] == [None]


def test_a_forgotten_cluster_stops_when_python_exits():
    script = "import phantom; c = phantom.local(2); print(c.dir, *(n['pid'] for n in c.status()['nodes']))"
    folder, *pids = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert len(pids) == 2 and not os.path.exists(folder)
    assert not any(os.path.exists(f"/proc/{pid}/exe") for pid in pids)


def test_a_quota_refuses_its_user_until_it_is_lifted(cluster, name):
    graph = cluster.load(name, pa.table({"src": [1], "dst": [2]}))
    job = {"name": "a", "algorithm": "cc", "user": "thrifty"}
    assert cluster.set_quota("thrifty", queued_jobs=0)["limits"]["queued_jobs"] == 0
    with pytest.raises(phantom.OverQuota, match="queued_jobs"):
        graph.submit([job])
    cluster.set_quota("thrifty", queued_jobs=None)
    graph.submit([job]).wait()
    assert [quota["used"]["kept_jobs"] for quota in cluster.quotas() if quota["user"] == "thrifty"] == [1]


def test_the_catalogue_is_backed_up_to_a_private_file(cluster, tmp_path):
    cluster.back_up_catalogue(tmp_path / "backup")
    assert (tmp_path / "backup").read_bytes().startswith(b"phantom catalogue")
    assert (tmp_path / "backup").stat().st_mode & 0o077 == 0


def test_a_table_is_not_taken_for_its_labels(cluster, name):
    graph = cluster.load(name, {"src": [0, 97], "dst": [1, 98]})
    for sources in [pd.DataFrame([[97]]), b"a"]:
        with pytest.raises(phantom.InvalidInput):
            graph.bfs(sources)
    with pytest.raises(phantom.InvalidInput, match="one of its columns"):
        graph.cc().to_arrow(ids=pd.DataFrame([[97], [98]]))
    with pytest.raises(phantom.InvalidInput, match="is SQL in a string"):
        cluster.load(f"{name}-all", EDGES, edge_where=False)


def test_a_graph_does_not_stand_for_a_later_snapshot_of_its_name(cluster, name):
    old = cluster.load(name, {"src": [1], "dst": [2]})
    old.remove()
    new = cluster.load(name, {"src": [3], "dst": [4]})
    for use in [old.cc, old.remove]:
        with pytest.raises(phantom.NotFound, match="was removed"):
            use()
    assert sorted(new.cc().to_arrow()["id"].to_pylist()) == [3, 4]


def test_no_attribute_of_a_networkx_graph_is_lost_in_silence(cluster, name):
    given = nx.DiGraph([(1, 2)])
    given.nodes[1].update(id=77, seen=datetime.date(2026, 1, 1))
    given.nodes[2].update(seen=datetime.datetime(2026, 1, 1, 12))
    with pytest.warns(UserWarning, match="`id` was left out"):
        graph = cluster.load(name, given)
    assert graph.cc(where="seen > '2026-01-01 06:00'").to_arrow()["id"].to_pylist() == [2]


def test_a_missing_value_is_not_taken_for_the_id_that_it_prints_as(cluster, name):
    search = cluster.load(name, {"src": ["a", "a"], "dst": ["nan", "<NA>"]}).bfs("a", paths=True)
    for missing in [float("nan"), pd.NA]:
        with pytest.raises(phantom.InvalidInput, match="missing value"):
            search.to_arrow(path_to=missing)
    assert search.to_arrow(path_to=pa.scalar("nan"))["id"].to_pylist() == ["a", "nan"]
