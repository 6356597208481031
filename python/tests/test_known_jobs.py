"""Open bugs in jobs and questions: answers that are not the ones asked for, and sound jobs that fail."""

from datetime import datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import pytest
from known_issues import column, known_issue, may_be_refused, must_not_fail_with, require

import phantom
from phantom._command import Command

EDGE = {"src": [1], "dst": [2]}
RING = {"src": [1, 2, 3], "dst": [2, 3, 1]}


@pytest.mark.parametrize("use", ["window", "difference"])
def test_a_number_of_days_is_not_taken_for_seconds(cluster: phantom.Cluster, name: str, use: str) -> None:
    days = [datetime(2026, 3, day) for day in (2, 3, 4)]
    accounts = {"id": [1, 2, 3], "opened": [datetime(2026, 3, 1)] * 3, "closed": days}
    graph = cluster.load(name, {**RING, "day": days}, accounts, edge_columns="day")

    def ask(day: int) -> list[Any]:
        if use == "window":
            return column(graph.cycles(3, time="day", window=2 * day))
        return column(graph.cc(where=f"closed - opened <= {2 * day}"))

    with pytest.raises(phantom.JobFailed, match="is in seconds"):
        ask(1)
    assert ask(300) == []
    assert ask(86400) == ([1] if use == "window" else [1, 2])


def test_a_placeholder_does_not_hide_that_integers_spell_dates(cluster: phantom.Cluster, name: str) -> None:
    payments = {"src": [1, 2, 3, 8], "dst": [2, 3, 1, 9], "day": [20260227, 20260228, 20260301, 99991231]}
    graph = cluster.load(name, payments, edge_columns="day")
    with may_be_refused("date"):
        assert column(graph.cycles(3, time="day", window=7)) == [1]


def test_top_ranks_by_the_first_value_as_written(cluster: phantom.Cluster, name: str) -> None:
    payments = {"src": [1, 1, 2], "dst": [8, 9, 9], "amount": [1000, 5, 5]}
    graph = cluster.load(name, payments, edge_columns="amount")
    job = graph.aggregate({"received": "sum(amount)", "payments": "count(*)"}, direction="in").wait()
    # The client picks so many rows itself.
    for top in [1, 20_000]:
        assert job.to_arrow(top=top).to_pylist()[0] == {"id": 8, "payments": 1, "received": 1000}


@pytest.mark.parametrize("algorithm", ["degree", "aggregate"])
def test_a_count_of_rows_is_not_one_of_neighbours(
    cluster: phantom.Cluster, name: str, algorithm: str
) -> None:
    graph = cluster.load(name, {"src": [1, 1, 1], "dst": [2, 2, 2]})
    with may_be_refused("edge.columns"):
        if algorithm == "degree":
            job = graph.degree(sources=[1])
        else:
            job = graph.aggregate({"out_rows": "count(*)"}, over="rows", sources=[1])
        assert job.to_arrow().to_pylist()[0].get("out_rows") in (3, None)


def test_a_path_keeps_to_its_jobs_depth(cluster: phantom.Cluster, name: str) -> None:
    # The earliest way to 5 has two steps, so only the later one leads on to 9 within the depth.
    payments = {"src": [0, 1, 0, 5], "dst": [1, 5, 5, 9], "ts": [10, 20, 50, 60]}
    graph = cluster.load(name, payments, edge_columns="ts")
    job = graph.temporal_reach([0], time="ts", max_depth=2, paths=True)
    path = job.to_arrow(path_to=9).to_pydict()
    assert path == {"id": [0, 5, 9], "time": [None, 50, 60], "parent": [None, 0, 5]}
    assert job.to_arrow(path_to=5)["id"].to_pylist() == [0, 1, 5]
    assert not any(it.name.startswith("path-to") for it in cluster.jobs())


def test_the_latest_rows_come_newest_first_up_to_four_mebibytes(cluster: phantom.Cluster, name: str) -> None:
    # Four integers a row make 2.2 MB.
    count = 70_000
    times = list(range(count))
    payments = {"src": [0] * count, "dst": [1 + it % 5000 for it in times], "amount": times, "ts": times}
    graph = cluster.load(name, payments, edge_columns=["amount", "ts"])
    found = graph.edges_at([0], latest=count, time="ts", limit=count)["ts"].to_pylist()
    require(sorted(found) == times, "other rows came")
    is_newest_first = found == times[::-1]
    assert is_newest_first


def test_a_long_decimal_is_rounded_once_beside_a_short_float(cluster: phantom.Cluster, name: str) -> None:
    floats = pa.array([16777216.0, 16777218.0], pa.float32())
    just_past_halfway = Decimal("16777217.000000000000000001")
    graph = cluster.load(name, EDGE, {"id": [1, 2], "near": floats, "exact": [just_past_halfway] * 2})
    assert column(graph.cc(where="near = exact")) == [2]


def test_a_graph_never_removes_its_successor(
    cluster: phantom.Cluster, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    graph = cluster.load(name, EDGE)
    call = Command.__call__
    successors = []

    def reload_before_removal(command: Command, verb: str, /, *arguments: object, **flags: object) -> Any:
        if verb == "rm":
            monkeypatch.setattr(Command, "__call__", call)
            cluster.command("rm", graph=name)
            successors.append(cluster.load(name, RING))
        return call(command, verb, *arguments, **flags)

    monkeypatch.setattr(Command, "__call__", reload_before_removal)
    with may_be_refused(name):
        graph.remove()
    require(successors, "the name was not loaded again")
    assert name in cluster.graphs()


def test_an_ends_text_may_be_compared_with_an_edge_column(cluster: phantom.Cluster, name: str) -> None:
    payments = {"src": ["a", "a"], "dst": ["b", "c"], "signer": ["a", "z"]}
    graph = cluster.load(name, payments, edge_columns="signer")
    with must_not_fail_with("never an edge column"):
        assert column(graph.degree(edge_where="src = signer"), "out_rows") == [1, 0, 0]


def test_small_decimals_of_a_wide_type_have_a_sum(cluster: phantom.Cluster, name: str) -> None:
    # This is BigQuery's BIGNUMERIC.
    amounts = pa.array([Decimal("1.5")], pa.decimal256(76, 38))
    graph = cluster.load(name, {**EDGE, "amount": amounts}, edge_columns="amount")
    with must_not_fail_with("more digits than its column would keep"):
        assert column(graph.aggregate({"paid": "sum(amount)"}, sources=[1]), "paid") == [Decimal("1.5")]


def test_leiden_starts_from_communities_that_are_named_by_strings(
    cluster: phantom.Cluster, name: str
) -> None:
    graph = cluster.load(name, {"src": list("abcxyz"), "dst": list("bcayzx")})
    earlier = graph.leiden().wait()
    with must_not_fail_with("must be an integer"):
        assert column(graph.leiden(uses={"y": earlier}, start="y.community"), "community") == list("aaaxxx")


def test_rows_with_long_text_fit_the_estimated_memory(tmp_path: Path) -> None:
    count = 70_000
    payments = {"src": [0] * count, "dst": [1] * count, "ts": list(range(count))}
    jobs = [{"name": "notes", "algorithm": "rows", "values": {"note": "other.note"}}]
    with phantom.local(nodes=1, threads=1, memory="1GiB", dir=tmp_path) as cluster:
        graph = cluster.load("g", payments, {"id": [1], "note": ["x" * 4000]}, edge_columns="ts")
        memory = graph.estimate(jobs)["limit_bytes"]
    with phantom.local(nodes=1, threads=1, memory=memory, dir=tmp_path) as cluster:
        with must_not_fail_with("needs at least"):
            assert cluster.graph("g").submit(jobs)["notes"].wait().status().rows == count


@known_issue("rerun-batch-cannot-be-joined")
def test_results_are_joined_though_the_cluster_grew_between_two_loads(tmp_path: Path) -> None:
    edges = tmp_path / "edges.csv"
    edges.write_text("src,dst\n" + "".join(f"{it},{it + 1}\n" for it in range(99)))
    with phantom.local(nodes=2, threads=1, memory="1GiB") as cluster:
        first = cluster.load("g", edges)
        parts = first.cc().wait()
        first.remove()
        phantom.command("up", dir=cluster.dir, nodes=3)
        degrees = cluster.load("g", edges).degree().wait()
        with must_not_fail_with("must be on one snapshot"):
            cluster.command("export", parts.id, degrees.id, join=True, to=tmp_path / "joined")
    joined = duckdb.read_parquet(f"{tmp_path}/joined/*.parquet")
    assert joined.filter("degree_out_degree = 0").select("id, cc_component").fetchall() == [(99, 0)]


def test_a_total_of_text_keeps_its_cents_beside_a_short_float(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    payments = tmp_path / "payments.csv"
    payments.write_text("src,dst,amount\n1,2,1234567.89\n")
    accounts = {"id": [1, 2], "risk": pa.array([1, 1], pa.float32())}
    graph = cluster.load(name, payments, accounts, edge_columns="amount")
    job = graph.aggregate({"weighted": "sum(amount) * max(other.risk)"}, direction="in", sources=[2])
    assert column(job, "weighted") == [1234567.89]


def test_an_alias_cannot_be_the_name_of_an_end(cluster: phantom.Cluster, name: str) -> None:
    graph = cluster.load(name, EDGE, {"id": [1, 2], "core": [80, 80]})
    with pytest.raises(phantom.PhantomError, match="choose another alias"):
        graph.aggregate({"most": "max(other.core)"}, uses={"other": graph.kcore()}).wait()
