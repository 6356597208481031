"""A name or an id means one thing in every command, or the command fails."""

import uuid
from collections.abc import Callable
from typing import Any

import networkx as nx
import pytest

import phantom

ACCOUNTS = [str(uuid.uuid5(uuid.NAMESPACE_OID, str(number))) for number in range(20)]
SPELLINGS: list[Callable[[str], str]] = [str.upper, lambda it: it.replace("-", ""), "{{{}}}".format]


def load(cluster: phantom.Cluster, edges: Any, vertices: Any = None, **options: Any) -> phantom.Graph:
    return cluster.load(uuid.uuid4().hex, edges, vertices, **options)


def ring(ids: list[Any]) -> dict[str, list[Any]]:
    return {"src": ids, "dst": ids[1:] + ids[:1]}


def ids(job: phantom.Job) -> list[Any]:
    return sorted(job.to_arrow()["id"].to_pylist())


def lookups(graph: phantom.Graph, source: Any) -> list[Callable[[Any], Any]]:
    search = graph.bfs(source, paths=True)
    return [
        graph.vertex,
        graph.edges_at,
        lambda it: graph.edges_among([source, it]),
        lambda it: search.to_arrow(ids=[it]),
        lambda it: search.to_arrow(path_to=it),
    ]


@pytest.mark.parametrize("stored", [str, str.upper])
def test_an_id_in_another_spelling_is_never_taken_for_an_absent_one(
    cluster: phantom.Cluster, stored: Callable[[str], str]
) -> None:
    accounts = list(map(stored, ACCOUNTS))
    graph = load(cluster, ring(accounts))
    wanted = accounts[1]
    for look_up in lookups(graph, accounts[0]):
        assert len(look_up(wanted)) > 0
        for other in {wanted.swapcase(), f" {wanted}", *(spell(wanted) for spell in SPELLINGS)} - {wanted}:
            with pytest.raises(phantom.PhantomError, match=f'as "{wanted}"; write it so'):
                look_up(other)
    assert len(graph.cc().to_arrow(ids=[str(uuid.UUID(int=10)).upper()])) == 0


def test_two_spellings_that_are_both_vertices_stay_apart(cluster: phantom.Cluster) -> None:
    both = [ACCOUNTS[0], ACCOUNTS[0].upper(), "x"]
    graph, other = (load(cluster, ring(both)) for _ in range(2))
    chosen = other.bfs(both[1], max_depth=1)
    assert len(chosen.to_arrow(ids=both[:1])) == 0
    assert ids(graph.cc(uses={"w": chosen}, where="w.id IS NOT NULL")) == sorted(both[1:])


@pytest.mark.parametrize("spell", SPELLINGS)
def test_a_result_that_spells_ids_in_another_way_fails_only_the_jobs_that_use_it(
    cluster: phantom.Cluster, spell: Callable[[str], str]
) -> None:
    usual, other = load(cluster, ring(ACCOUNTS)), load(cluster, ring([spell(it) for it in ACCOUNTS[:2]]))
    for graph, watched in [(usual, other), (other, usual)]:
        uses = {"w": watched.cc()}
        job = {"name": "watched", "algorithm": "cc", "uses": uses, "where": "w.id IS NOT NULL"}
        batch = graph.submit([job, {"name": "all", "algorithm": "cc"}])
        assert len(ids(batch["all"])) == graph.vertices
        with pytest.raises(phantom.JobFailed, match="spells the id .* in another way"):
            ids(batch["watched"])


def test_a_whole_float_is_that_integer_in_every_command(cluster: phantom.Cluster) -> None:
    graph = load(cluster, {**ring([1, 2, 3]), "ts": [1, 2, 3]}, edge_columns="ts")
    for look_up in lookups(graph, 1):
        assert look_up("2.0") == look_up(2)
        with pytest.raises(phantom.InvalidInput, match="is no id"):
            look_up("2.5")
    job = {"name": "rings", "algorithm": "cycles", "max_length": 3, "sources": [2.0], "paths": True}
    rings = graph.submit([job])["rings"].wait()
    assert [row["src"] for row in cluster.command("result", rings.id, path_to=3)] == [2, 3, 1]


PAYMENTS = {"payer": ["a", "b"], "payee": ["b", "a"], "src": ["atm", "internal"], "ts": [1, 2]}


@pytest.mark.parametrize(
    "job",
    [
        {"algorithm": "cc", "edge_where": "src <> 'internal'"},
        {"algorithm": "degree", "edge_where": "src <> 'internal'"},
        {"algorithm": "pagerank", "weight": "CASE WHEN src = 'atm' THEN 1 ELSE 2 END"},
        {"algorithm": "aggregate", "over": "rows", "direction": "out", "values": {"n": "count(src)"}},
        {"algorithm": "rows", "rows_where": "src = 'atm'"},
    ],
)
def test_a_job_cannot_name_an_end_that_may_be_either_of_two_columns(
    cluster: phantom.Cluster, job: dict[str, Any]
) -> None:
    options = {"src": "payer", "dst": "payee", "edge_columns": "ts"}
    with pytest.warns(UserWarning, match="`src` was left out"):
        graph = load(cluster, PAYMENTS, **options)
    with pytest.raises(phantom.PhantomError, match="`src` may mean"):
        graph.submit([{"name": "job", **job}]).wait()
    load(cluster, PAYMENTS, **options, types={"src": "text"}).submit([{"name": "job", **job}]).wait()


@pytest.mark.filterwarnings("ignore:the column")
def test_only_the_names_that_a_user_has_written_are_refused(cluster: phantom.Cluster) -> None:
    accounts = {"id": [7, 8], "acct": ["a", "b"]}
    graph = load(cluster, PAYMENTS, accounts, src="payer", dst="payee", id="acct", edge_columns="ts")
    with pytest.raises(phantom.InvalidInput, match="`src` may mean"):
        graph.edges_at("a", edge_where="src = 'atm'")
    paid = graph.degree(edge_where="dst = 'b'").to_arrow().sort_by("id")
    assert paid["out_rows"].to_pylist() == [1, 0]
    rings = graph.cycles(max_length=2, time="ts").wait()
    assert [row["ts"] for row in cluster.command("result", rings.id, path_to="a")] == [1, 2]


def test_an_attribute_of_networkx_is_not_taken_for_the_key(cluster: phantom.Cluster) -> None:
    chain = nx.path_graph(3, nx.DiGraph)
    nx.set_node_attributes(chain, {node: node for node in chain}, "id")
    assert ids(load(cluster, chain).cc(where="id >= 2")) == [2]

    chain.nodes[0]["id"] = 5000
    nx.set_edge_attributes(chain, "atm", "dst")
    with pytest.warns(UserWarning, match="was left out"):
        graph = load(cluster, chain)
    assert ids(graph.cc()) == [0, 1, 2]
    for name, scope in {"id": "where", "dst": "edge_where"}.items():
        with pytest.raises(phantom.PhantomError, match=f"`{name}` may mean"):
            graph.submit([{"name": "job", "algorithm": "cc", scope: f"{name} = 1"}]).wait()


@pytest.mark.parametrize("kind", [nx.Graph, nx.MultiGraph, nx.DiGraph])
def test_an_undirected_graph_is_doubled_once(cluster: phantom.Cluster, kind: type) -> None:
    given = kind([(1, 2, {"weight": 3}), (2, 3, {"weight": 4})])
    graph = load(cluster, given, edge_columns="weight", undirected=True)
    assert graph.degree(weight="weight").to_arrow().sort_by("id")["out_sum"].to_pylist() == [3, 7, 4]
