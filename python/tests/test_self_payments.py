"""A payment to oneself is a row like any other, and no edge to the algorithms."""

import json
import random
from pathlib import Path
from typing import Any

import duckdb
import pytest

import phantom

ACCOUNTS = 60
FEW = {"sources": [0, 1, 2, ACCOUNTS]}
TOTALS = {"paid": "sum(amount)", "n": "count(*)"}
FRAMES = {of: {"of": of} for of in ["pair", "reverse", "src_in", "dst_out"]}
OF_ROWS: list[dict[str, Any]] = [
    *(
        {"algorithm": algorithm, **job, **scope}
        for algorithm, job in [
            ("degree", {"weight": "amount"}),
            ("aggregate", {"values": TOTALS, "direction": "both"}),
            ("aggregate", {"values": {"n": "count(*)"}, "direction": "both", "over": "neighbours"}),
        ]
        for scope in [{}, FEW, {"edge_where": "amount > 3", "isolated": "drop"}]
    ),
    {"algorithm": "degree", "isolated": "drop", **FEW},
    {
        "algorithm": "rows",
        "time": "ts",
        "frames": FRAMES,
        "values": {of: f"sum(amount) OVER {of}" for of in FRAMES},
    },
]
OF_EDGES: list[dict[str, Any]] = [
    {"algorithm": "pagerank", "weight": "amount"},
    {"algorithm": "pagerank", "weight": "amount", "edge_where": "src <= dst"},
    {"algorithm": "kcore", "edge_where": "amount > 3"},
    {"algorithm": "triangles", "isolated": "drop"},
    {"algorithm": "cycles", "max_length": 3, "time": "ts"},
    {"algorithm": "cycles", "max_length": 3, "time": "ts", **FEW},
    {"algorithm": "bfs", "max_depth": 1, "isolated": "drop", "missing_sources": "skip", **FEW},
    # No algorithm looks at the weight of a self-loop.
    {"algorithm": "sssp", "weight": "signed", **FEW},
]


@pytest.fixture(scope="module")
def days(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The last account pays only itself."""
    folder = tmp_path_factory.mktemp("days")
    draw = random.Random(1)
    for day in range(3):
        pairs = [(draw.randrange(ACCOUNTS), draw.randrange(ACCOUNTS)) for _ in range(200)]
        pairs += [(it, it) for it in [*draw.choices(range(ACCOUNTS), k=40), 0, 0, ACCOUNTS]]
        rows = (
            f"{src},{dst},{draw.randrange(1, 9)},{-1 if src == dst else 1},{1000 * day + ts}\n"
            for ts, (src, dst) in zip(draw.sample(range(1000), len(pairs)), pairs, strict=True)
        )
        (folder / f"{day}.csv").write_text("src,dst,amount,signed,ts\n" + "".join(rows))
    return folder


@pytest.fixture(scope="module")
def graph(cluster: phantom.Cluster, days: Path) -> phantom.Graph:
    kept = ["amount", "signed", "ts"]
    earlier = cluster.load("self-earlier", [days / "0.csv", days / "1.csv"], edge_columns=kept)
    graph = cluster.load("self", sorted(days.iterdir()), edge_columns=kept, like=earlier)
    assert graph.reused["input_bytes"] > 0 and graph.rows == 3 * 243
    return graph


@pytest.mark.parametrize("sharing", [False, True])
def test_every_job_agrees_with_the_reference(
    graph: phantom.Graph, days: Path, tmp_path: Path, sharing: bool
) -> None:
    jobs = tmp_path / "jobs.jsonl"
    jobs.write_text(
        "\n".join(json.dumps({"name": str(at), **it}) for at, it in enumerate(OF_ROWS + OF_EDGES))
    )
    graph.submit(jobs, sharing=sharing).wait().save(tmp_path / "out")
    phantom.command("verify", jobs, results=tmp_path / "out", edges=days, edge_columns="amount,signed,ts")


def test_totals_and_rows_are_those_of_sql(graph: phantom.Graph, days: Path) -> None:
    payments = duckdb.read_csv(f"{days}/*.csv")
    totals = graph.aggregate(TOTALS).to_arrow().sort_by("id").to_pydict()
    wanted = payments.aggregate("src, count(*), sum(amount)").order("src").fetchall()
    assert list(zip(*totals.values(), strict=True)) == wanted
    # The first question has the timelines built.
    for _ in range(2):
        for account in [0, ACCOUNTS]:
            times = [
                ts
                for (ts,) in payments.filter(f"{account} IN (src, dst)").select("ts").order("ts").fetchall()
            ]
            assert graph.edges_at([account])["ts"].to_pylist() == times
            for count in range(1, 12):
                assert (
                    graph.edges_at([account], latest=count, time="ts")["ts"].to_pylist()
                    == times[::-1][:count]
                )
        graph.degree(sources=[0]).wait()


def test_rows_are_not_counted_if_the_load_dropped_some(cluster: phantom.Cluster, name: str) -> None:
    graph = cluster.load(name, {"src": [1, 1], "dst": [1, 2]})
    assert graph.degree().to_arrow(ids=[1]).select(["out_degree", "out_rows"]).to_pylist() == [
        {"out_degree": 1, "out_rows": None}
    ]
    with pytest.raises(phantom.JobFailed, match="edge_columns"):
        graph.aggregate({"mean": "avg(other.id)"}, over="rows").wait()
    for job in [
        graph.aggregate({"v": "max(other.id)"}, over="rows"),
        graph.aggregate({"v": "sum(other.id)"}),
    ]:
        assert job.to_arrow(ids=[1])["v"].to_pylist() == [2]
