"""Dropping isolated vertices equals a `where` that lists the others, as DuckDB finds them."""

from typing import Any

import duckdb
import networkx as nx
import numpy as np
import pyarrow as pa
import pytest
from pandas.testing import assert_frame_equal

import phantom

ACCOUNTS = 600
RANDOM = np.random.default_rng(5)
SRC = RANDOM.integers(0, ACCOUNTS - 20, 3000)
EDGES = pa.table(
    {
        "src": SRC,
        "dst": (SRC + RANDOM.integers(-4, 5, len(SRC))) % (ACCOUNTS - 20),
        "amount": RANDOM.integers(1, 100, len(SRC)),
        "day": pa.array(RANDOM.integers(0, 30, len(SRC)), mask=RANDOM.random(len(SRC)) < 0.1),
    }
)
VERTICES = pa.table({"id": range(ACCOUNTS), "score": RANDOM.integers(0, 10, ACCOUNTS)})

FEW = {"sources": list(range(3, ACCOUNTS, 37)), "missing_sources": "skip"}
JOBS: list[dict[str, Any]] = [
    *(
        {"algorithm": name}
        for name in ["cc", "kcore", "pagerank", "scc", "triangles", "communities", "degree"]
    ),
    {"algorithm": "kcore", "k": 0},
    {"algorithm": "pagerank", "weight": "amount", "direction": "both"},
    {"algorithm": "pagerank", "weight": "amount", **FEW},
    {"algorithm": "betweenness", "samples": 9, "seed": 1},
    {"algorithm": "leiden", "weight": "amount"},
    {"algorithm": "summary", "by": "score", "values": {"n": "count(*)"}},
    {"algorithm": "aggregate", "over": "neighbours", "values": {"n": "sum(other.score)"}},
    {"algorithm": "aggregate", "values": {"paid": "sum(amount)"}, **FEW},
    {"algorithm": "degree", "sources_where": "score = 7"},
    {"algorithm": "bfs", "max_depth": 2, **FEW},
    {"algorithm": "bfs", "sources_where": "score = 7"},
    {"algorithm": "sssp", "weight": "amount", **FEW},
    {"algorithm": "temporal_reach", "time": "day", "max_depth": 2, **FEW},
    {"algorithm": "cycles", "max_length": 3, "time": "day", **FEW},
]


@pytest.fixture(scope="module")
def graph(cluster: phantom.Cluster) -> phantom.Graph:
    return cluster.load("isolated", EDGES, VERTICES, edge_columns=["amount", "day"])


def passing_rows(where: str | None, edge_where: str | None, loops: bool = False) -> list[tuple[int, int]]:
    chosen = f"(SELECT id FROM VERTICES WHERE {where or True})"
    rows = f"FROM EDGES WHERE src IN {chosen} AND dst IN {chosen} AND ({edge_where or True})"
    return duckdb.sql(f"SELECT src, dst {rows} AND ({loops} OR src <> dst)").fetchall()


@pytest.mark.parametrize("where", [None, "score > 4"])
@pytest.mark.parametrize("edge_where", [None, "day < 4", "amount > 85"])
def test_every_algorithm_drops_the_vertices_without_a_passing_row(
    graph: phantom.Graph, where: str | None, edge_where: str | None
) -> None:
    joined, looped = (
        sorted({end for row in passing_rows(where, edge_where, loops) for end in row})
        for loops in (False, True)
    )

    def scopes(job: dict[str, Any]) -> dict[str, Any]:
        listed = looped if job["algorithm"] in ("aggregate", "degree") and "over" not in job else joined
        return {
            "dropping": {"where": where, "isolated": "drop"},
            "listing": {"where": f"id IN ({', '.join(map(str, listed))})"},
            "keeping": {"where": where, "isolated": "keep"},
        }

    batch = graph.submit(
        {"name": f"{name}-{number}", "edge_where": edge_where, **scope, **job}
        for number, job in enumerate(JOBS)
        for name, scope in scopes(job).items()
    )
    assert batch["keeping-0"].to_arrow().num_rows > len(joined)
    for number, job in enumerate(JOBS):
        got, wanted = (batch[f"{name}-{number}"].to_arrow().sort_by("id") for name in ["dropping", "listing"])
        assert_frame_equal(got.to_pandas(), wanted.to_pandas(), rtol=2e-6, obj=str(job))


def test_ranks_are_those_of_the_graph_as_it_stood(graph: phantom.Graph) -> None:
    wanted = nx.pagerank(nx.DiGraph(passing_rows(None, "day < 4")), tol=1e-14, max_iter=1000)
    ranks = graph.pagerank(edge_where="day < 4", isolated="drop", iterations=200).to_arrow().to_pydict()
    assert dict(zip(ranks["id"], ranks["rank"], strict=True)) == pytest.approx(wanted, rel=1e-5)


def test_a_dropped_source_counts_as_filtered_out(graph: phantom.Graph) -> None:
    assert graph.bfs(ACCOUNTS - 1).to_arrow().num_rows == 1
    with pytest.raises(phantom.JobFailed, match="filtered out by `isolated`"):
        graph.bfs(ACCOUNTS - 1, isolated="drop").wait()
    skipping = graph.bfs(ACCOUNTS - 1, isolated="drop", missing_sources="skip")
    assert skipping.to_arrow().num_rows == 0
    assert skipping.report()["skipped_sources"] == [ACCOUNTS - 1]


def test_the_rows_of_a_job_are_the_same_without_its_isolated_vertices(graph: phantom.Graph) -> None:
    job = {
        "name": "rows",
        "algorithm": "rows",
        "where": "score > 4",
        "edge_where": "day < 4",
        "isolated": "drop",
    }
    rows = graph.submit([job])["rows"].to_arrow().to_pydict()
    assert sorted(zip(rows["src"], rows["dst"], strict=True)) == sorted(
        passing_rows("score > 4", "day < 4", loops=True)
    )
