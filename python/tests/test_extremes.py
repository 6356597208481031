"""One table of extreme values goes in and comes out by every way, and no name or argument is misread."""

from datetime import date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import networkx as nx
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import phantom

IDS = [-(2**63), 2**53 + 1, 2**53 + 3, 2**63 - 1]


def decimals(kind, *texts):
    return pa.array([text and Decimal(text) for text in texts], kind)


COLUMNS = {
    "n": pa.array([2**63 - 1, None, -(2**63), 2**60 + 1]),
    "balance": decimals(pa.decimal128(18, 2), "900719925474099.31", "-243797898468734.13", None, "12.30"),
    "tokens": decimals(pa.decimal128(38, 18), "1.000000000000000001", "1e-18", "9" * 20, None),
    "vast": decimals(pa.decimal256(60, 5), "9" * 55 + ".00001", "0", None, "-1e54"),
    "ratio": pa.array([5e-324, float("inf"), None, 0.1 + 0.2]),
    "until": pa.array([2**63 - 1, -(2**62), None, 1], pa.timestamp("us", "UTC")),
    "day": pa.array([2**31 - 1, -719_528, None, 0], pa.date32()),
}


@pytest.fixture(scope="module")
def graph(cluster):
    edges = pa.table({"src": [IDS[1], IDS[0], IDS[1], IDS[1]], "dst": IDS, **COLUMNS})
    vertices = pa.table({"id": IDS, "ring": [1, 2, 2, 1], **COLUMNS})
    return cluster.load("extremes", edges, vertices, edge_columns=list(COLUMNS))


def test_every_way_out_gives_the_values_that_went_in(graph, tmp_path):
    names = list(COLUMNS)
    batch = graph.submit([{"name": "a", "algorithm": "cc"}])
    batch.export(tmp_path / "plain", with_columns=names)
    batch.export(tmp_path / "joined", with_columns=names, join=True)
    tables = {
        "download": batch["a"].to_arrow(with_columns=names),
        "top": batch["a"].to_arrow(top=4, with_columns=names),
        "long top": batch["a"].to_arrow(top=20_000, with_columns=names),
        "ids": batch["a"].to_arrow(ids=IDS, with_columns=names),
        "batch": batch.to_arrow(with_columns=names),
        "export": pq.read_table(tmp_path / "plain/a"),
        "join": pq.read_table(tmp_path / "joined"),
    }
    for way, table in tables.items():
        assert table.sort_by("id").select(names).equals(pa.table(COLUMNS)), way
    edges = graph.edges_at(IDS[1]).sort_by("dst").select(names)
    assert edges.cast(pa.table(COLUMNS).schema).equals(pa.table(COLUMNS))
    assert edges.select(["n"]).to_pandas()["n"][3] == 2**60 + 1


def test_the_least_and_the_greatest_of_integers_are_those_integers(graph):
    for over, column in [("rows", "n"), ("rows", "other.n"), ("neighbours", "other.n + 0 * self.ring")]:
        values = {"a": f"min({column})", "b": f"max({column})", "c": "min(self.id)", "d": f"count({column})"}
        rows = graph.aggregate(values, over=over).to_arrow(ids=IDS[1:3]).to_pylist()
        assert rows == [
            {"id": IDS[1], "a": -(2**63), "b": 2**63 - 1, "c": IDS[1], "d": 3},
            {"id": IDS[2], "a": None, "b": None, "c": None, "d": 0},
        ]
    rings = graph.summary("ring", {"first": "min(id)"})
    leaders = graph.cc(uses={"s": rings}, where="id = s.first").to_arrow()
    assert sorted(leaders["id"].to_pylist()) == IDS[:2]


def test_the_greatest_decimal_is_not_rounded_unless_floats_are_asked_for(graph):
    balances = graph.degree().to_arrow(with_columns="balance")["balance"].drop_null().to_pylist()
    greatest = graph.summary("ring", {"most": "max(balance)"}).to_arrow(top=1)["most"].to_pylist()
    assert greatest == [max(balances)] and greatest != [float(max(balances))]
    job = graph.aggregate({"most": "max(other.balance - 0 * self.ring)"})
    assert job.to_arrow(top=1)["most"].to_pylist() == greatest
    graph.summary("ring", {"most": "max(balance * 1e0)"}).wait()


def test_a_name_that_the_user_chose_means_nothing(cluster, graph, name):
    for column in ["length", "time", "distance"]:
        job = graph.aggregate({column: "count(*)"})
        assert [job.to_arrow(top=top)["id"][0].as_py() for top in (1, 20_000)] == [IDS[1]] * 2
    with pytest.raises(phantom.InvalidInput, match="no `parent` to follow"):
        graph.aggregate({"parent": "count(*)"}).to_arrow(path_to=IDS[0])
    edges = {"src": [1], "dst": [2], "other.fee": [1]}
    dotted = cluster.load(name, edges, {"id": [2], "fee": [100]}, edge_columns="other.fee")
    with pytest.raises(phantom.JobFailed, match="is an edge column"):
        dotted.aggregate({"fees": 'sum("other.fee")'})


def test_an_argument_is_sent_exactly_or_refused(graph):
    job = graph.cc()
    for window in [np.timedelta64(60 * 10**9, "ns"), timedelta(minutes=1), pa.scalar(1, pa.duration("ns"))]:
        with pytest.raises(phantom.InvalidInput, match="number of seconds"):
            graph.cycles(2, time="until", window=window)
    for mistake in [
        lambda: graph.bfs(job),
        lambda: graph.kcore(job),
        lambda: job.to_arrow(ids=[np.timedelta64(1, "ns")]),
        lambda: graph.edges_at(1, edge_where="n > 0 OR " * 70_000 + "true"),
    ]:
        with pytest.raises(phantom.InvalidInput):
            mistake()
    assert job.to_arrow(ids=IDS[1])["id"].to_pylist() == [IDS[1]]


def test_a_job_of_another_cluster_is_not_taken_for_the_one_with_its_number(graph):
    graph.cc().wait()
    with phantom.local(nodes=2, threads=1) as other:
        foreign = other.load("g", {"src": [1], "dst": [2]}).cc()
        with pytest.raises(phantom.NotFound, match="another cluster's"):
            graph.cc(uses={"f": foreign}, where="f.id IS NOT NULL")


def test_nanoseconds_are_refused_however_they_come(cluster, name):
    frame = pd.DataFrame({"src": [1, 2], "dst": [2, 3], "ts": pd.to_datetime([0, 500])})
    for edges in [
        frame,
        frame.astype({"ts": object}),
        frame.to_dict("list"),
        nx.from_pandas_edgelist(frame, "src", "dst", "ts", nx.DiGraph),
    ]:
        with pytest.raises(phantom.InvalidInput, match="second"):
            cluster.load(name, edges, edge_columns="ts")


@pytest.mark.parametrize("direction", ["out", "both"])
def test_no_ranks_at_all_meet_a_tolerance_of_zero(cluster, name, direction):
    pair = cluster.load(name, {"src": [1], "dst": [2]})
    job = pair.pagerank(tolerance=0, direction=direction, where="id < 0").wait()
    assert job.report()["iterations"] == 1


def test_a_distance_beyond_any_float_fails_its_job(cluster, name):
    chain = cluster.load(name, {"src": [1, 2], "dst": [2, 3], "w": [1e308, 1e308]}, edge_columns="w")
    with pytest.raises(phantom.JobFailed, match="more than a float holds"):
        chain.sssp(1, weight="w").wait()


@pytest.mark.parametrize("direction", ["out", "in", "both"])
def test_a_weight_beyond_any_float_fails_only_the_ranks_that_need_it(
    cluster: phantom.Cluster, name: str, direction: str
) -> None:
    edges = {"src": [1, 1, 2, 3, 3, 4, 4], "dst": [2, 3, 1, 4, 4, 3, 3], "w": [1.0, 3.0, 2.0] + [1e308] * 4}
    graph = cluster.load(name, edges, edge_columns="w")

    def ranks(**options: str) -> list[float]:
        job = graph.pagerank(weight="w", direction=direction, **options)
        return job.to_arrow().sort_by("id")["rank"].to_pylist()

    assert ranks(where="id < 4") == pytest.approx(ranks(where="id < 4", edge_where="w < 5"))
    with pytest.raises(phantom.JobFailed, match="largest float"):
        ranks(where="id > 1")


@pytest.mark.parametrize("heavy", [[1e160], [1e308, 1e308]])
def test_another_jobs_heavy_edge_leaves_the_ranks_alone(
    cluster: phantom.Cluster, name: str, heavy: list[float]
) -> None:
    edges = {
        "src": [1, 2, 3] + [1] * len(heavy),
        "dst": [2, 3, 1] + [0] * len(heavy),
        "w": [1e-160, 1, 1, *heavy],
    }
    job = {"algorithm": "pagerank", "weight": "w"}
    batch = cluster.load(name, edges, edge_columns="w").submit(
        [{"name": "own", "where": "id <> 0", **job}, {"name": "all", **job}]
    )
    assert batch["own"].to_arrow()["rank"].to_pylist() == pytest.approx([1 / 3] * 3)


def test_weights_beyond_a_float_fail_only_the_window_that_has_them(
    cluster: phantom.Cluster, name: str
) -> None:
    edges = {
        "src": [1, 2, 3, 1, 1, 2],
        "dst": [2, 3, 1, 3, 3, 1],
        "w": [1, 2, 3, 1e308, 1e308, 1e-310],
        "t": [0, 0, 0, 1, 1, 2],
    }
    windows = {"sound": "t = 0", "heavy": "t < 2", "wide": "TRUE"}
    batch = cluster.load(name, edges, edge_columns=["w", "t"]).submit(
        {"name": name, "algorithm": "pagerank", "weight": "w", "edge_where": window}
        for name, window in windows.items()
    )
    assert batch["sound"].to_arrow()["rank"].to_pylist() == pytest.approx([1 / 3] * 3)
    for job, complaint in [("heavy", "largest float"), ("wide", "1e600 times")]:
        with pytest.raises(phantom.JobFailed, match=complaint):
            batch[job].wait()


def test_files_of_two_scales_give_a_decimal_of_38_digits_or_an_error(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    amounts = ["9" * 34 + ".99", "9" * 35, "0.0001"]
    for number, (amount, scale) in enumerate(zip(amounts, [2, 2, 4], strict=True)):
        table = pa.table({"id": [number], "x": decimals(pa.decimal128(38, scale), amount)})
        pq.write_table(table, tmp_path / f"{number}.parquet")
    graph = cluster.load(name, {"src": [0], "dst": [2]}, tmp_path)
    fitting = graph.submit([{"name": "a", "algorithm": "cc", "where": "id <> 1"}])
    fitting.export(tmp_path / "out", with_columns="x")
    for table in [fitting["a"].to_arrow(with_columns="x"), pq.read_table(tmp_path / "out/a")]:
        assert table.sort_by("id")["x"].combine_chunks() == decimals(pa.decimal128(38, 4), *amounts[::2])
    whole = graph.cc()
    for way in [
        lambda: whole.to_arrow(with_columns="x"),
        lambda: whole.to_arrow(ids=[1], with_columns="x"),
        lambda: whole.export(tmp_path / "whole", with_columns="x"),
    ]:
        with pytest.raises(phantom.PhantomError, match="cannot hold both|does not fit"):
            way()


def test_long_decimals_at_the_two_ends_of_an_edge_are_told_apart(cluster):
    balances = decimals(pa.decimal128(18, 2), "900719925474099.31", "900719925474099.29")
    edges = pa.table({"src": [1], "dst": [2], "paid": balances[1:]})
    vertices = pa.table({"id": [1, 2], "x": balances})
    graph = cluster.load("two-cents-apart", edges, vertices, edge_columns="paid")
    values = {"same": "sum(other.x = self.x)", "gap": "max(other.x - self.x)"}
    cents = Decimal("0.02")
    assert graph.aggregate(values).to_arrow(ids=[1]).to_pylist() == [{"id": 1, "same": 0, "gap": -cents}]
    job = graph.aggregate({"all": "sum(other.x = paid)", "left": "sum(self.x - paid)"}, over="rows")
    assert job.to_arrow(ids=[1]).to_pylist() == [{"id": 1, "all": 1, "left": cents}]


@pytest.mark.parametrize("over", ["neighbours", "rows"])
def test_one_uuid_or_date_in_two_spellings_fails_an_aggregate(cluster, name, over):
    one = "550e8400-e29b-41d4-a716-446655440000"
    columns = {"device": [one, one.upper()], "day": ["2026/3/1", "2026/03/01"], "card": [one, one[:-1] + "1"]}
    edges = {"src": [1], "dst": [2], "w": [1]}
    graph = cluster.load(name, edges, {"id": [1, 2], **columns}, edge_columns="w")
    for column in ["device", "day"]:
        with pytest.raises(phantom.JobFailed, match="one UUID or date in different ways"):
            graph.aggregate({"n": f"sum(other.{column} = self.{column})"}, over=over).wait()
    job = graph.aggregate({"n": "sum(other.card <> self.card)"}, over=over)
    assert job.to_arrow(ids=[1])["n"].to_pylist() == [1]


def test_a_columns_name_may_have_a_comma(cluster, name, tmp_path):
    odd = ["last, first", '"nick"']
    edges = {"src": [1], "dst": [2], "a,b": [5]}
    graph = cluster.load(name, edges, {"id": [1, 2], odd[0]: [3, 4], odd[1]: [5, 6]}, edge_columns=["a,b"])
    assert list(graph.edge_columns) == ["a,b"]
    job = graph.degree()
    job.wait()
    job.export(tmp_path, with_columns=odd)
    (exported,) = tmp_path.glob("[!.]*")
    for table in [
        job.to_arrow(with_columns=odd),
        job.to_arrow(top=2, with_columns=odd),
        pq.read_table(exported),
    ]:
        assert table.sort_by("id").select(odd).to_pydict() == {odd[0]: [3, 4], odd[1]: [5, 6]}


def test_a_missing_date_leaves_the_others_dates(cluster, name):
    days = pd.to_datetime(pd.Series(["2026-03-01", None])).dt.date
    columns = {"src": [1, 2], "dst": [2, 3], "day": list(days)}
    for number, edges in enumerate([columns, pd.DataFrame(columns)]):
        graph = cluster.load(f"{name}-{number}", edges, edge_columns="day")
        assert graph.edge_columns == {"day": "date"}
        assert graph.edges_at([2]).sort_by("src")["day"].to_pylist() == [days[0], None]


def test_every_failure_is_a_phantom_error(cluster, graph):
    batch = graph.submit([{"name": "endless", "algorithm": "pagerank", "iterations": 10**9}])
    with pytest.raises(phantom.PhantomError, match="still not ended"):
        batch.wait(timeout=0)
    batch["endless"].cancel()
    with pytest.raises(phantom.NotFound, match="no job named 'other'"):
        batch.to_arrow("other")
    assert "other" not in batch
    edges = {"src": [1], "dst": [2]}
    for mistake in [
        lambda: cluster.load("g", edges, types="src=text"),
        lambda: cluster.load("g", edges, null=-999),
        lambda: graph.submit({"name": "lone", "algorithm": "cc"}),
        lambda: graph.submit(1),
        lambda: graph.aggregate("count(*)"),
        lambda: batch.wait(timeout="1m"),
    ]:
        with pytest.raises(phantom.InvalidInput):
            mistake()


@pytest.mark.parametrize(
    ("of_type", "day", "infinity"),
    [(pa.date32(), 1, 2**31 - 1), (pa.timestamp("us", "UTC"), 86_400 * 10**6, 2**63 - 1)],
)
def test_a_cycle_may_pass_through_any_time(cluster, name, of_type, day, infinity):
    times = pa.array([-infinity, -800_000 * day, 3_000_000 * day, infinity], of_type)
    graph = cluster.load(name, {"src": [1, 2, 3, 4], "dst": [2, 3, 4, 1], "ts": times}, edge_columns="ts")
    assert graph.cycles(4, sources=[1], time="ts").to_arrow(path_to=1)["ts"].combine_chunks() == times
    assert {row["ts"] for row in cluster._command("edges", name, at=1)} == {"-infinity", "infinity"}


def test_a_column_of_mixed_objects_is_exact_or_refused(cluster, name):
    def edges(*values):
        return pd.DataFrame({"src": [1, 2], "dst": [2, 3], "x": pd.Series(values, dtype=object)})

    graph = cluster.load(name, edges(np.float16(0.5), 3), edge_columns="x")
    assert graph.edges_at([2]).sort_by("src")["x"].to_pylist() == [0.5, 3]
    with pytest.raises(phantom.InvalidInput):
        cluster.load(f"{name}-2", edges(pd.Timestamp(0).to_pydatetime(), np.datetime64(1, "ns")))


def test_the_objects_in_a_frame_keep_their_values(cluster: phantom.Cluster, name: str) -> None:
    device = UUID(int=7)
    cases: list[tuple[object, list[object]]] = [
        (pd.DataFrame({"id": [1, 2], "x": pd.Series([2**60 + 1, pd.NaT], dtype=object)}), [2**60 + 1, None]),
        (pl.DataFrame({"id": [1, 2], "x": [device, None]}), [str(device), None]),
        ({"id": [1, 2], "x": pl.Series([device, None])}, [str(device), None]),
    ]
    for number, (vertices, expected) in enumerate(cases):
        graph = cluster.load(f"{name}{number}", {"src": [1], "dst": [2]}, vertices)
        assert graph.cc().to_arrow(with_columns="x").sort_by("id")["x"].to_pylist() == expected
    with pytest.raises(phantom.InvalidInput):
        cluster.load(name, pl.DataFrame({"src": [1], "dst": [2], "x": [object()]}))


def test_an_integer_of_128_bits_is_not_taken_for_bytes(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    path = tmp_path / "wide.parquet"
    pl.DataFrame({"id": [1], "dst": [2], "x": pl.Series([300], dtype=pl.Int128)}).write_parquet(path)
    with pytest.warns(match="`x` was left out"):
        cluster.load(name, path, path, src="id")
    with pytest.raises(phantom.InvalidInput, match="neither integers nor strings"):
        cluster.load(f"{name}2", path, src="x", string_ids=True)


def test_a_column_that_is_no_list_keeps_its_times(cluster: phantom.Cluster, name: str) -> None:
    times = {1: date(2026, 3, 1), 2: datetime(2026, 3, 1, 5)}
    for number, column in enumerate([times.values(), iter(times.values())]):
        graph = cluster.load(
            f"{name}{number}", {"src": [1, 1], "dst": [2, 3], "at": column}, edge_columns="at"
        )
        assert [it.hour for it in graph.edges_at(1).sort_by("dst")["at"].to_pylist()] == [0, 5]


def test_series_that_could_be_matched_in_two_ways_are_refused(cluster: phantom.Cluster, name: str) -> None:
    ids = pd.Series([1, 2, 3])
    with pytest.raises(phantom.InvalidInput, match="different orders"):
        cluster.load(name, {"src": ids, "dst": ids.sort_values(ascending=False)})
    with pytest.raises(phantom.InvalidInput, match="other labels"):
        cluster.load(name, {"src": ids[:-1], "dst": ids[1:]})
    assert cluster.load(name, {"src": ids[:-1], "dst": list(ids[1:])}).edges == 2


def test_the_labels_of_rows_are_not_taken_for_their_values(cluster: phantom.Cluster, name: str) -> None:
    edges = {"src": [1], "dst": [2]}
    graph = cluster.load(name, edges, {"id": {0: 2, 1: 1}, "balance": {1: 70, 0: 500}})
    assert graph.cc().to_arrow(with_columns="balance").sort_by("id")["balance"].to_pylist() == [70, 500]
    for unordered in [{1: 70, 0: 500}, {70, 500}, "GB"]:
        with pytest.raises(phantom.InvalidInput, match="give a list"):
            cluster.load(f"{name}2", edges, {"id": [1, 2], "x": unordered})


def test_arguments_may_be_longer_than_a_command_line(cluster: phantom.Cluster, name: str) -> None:
    condition = f"amount IN ({', '.join(map(str, range(10**5, 175_000)))})"
    edges = {"src": [1, 1], "dst": [2, 3], "amount": [10**5, 5]}
    assert cluster.load(name, edges, edge_where=condition).edges == 1
    graph = cluster.load(f"{name}2", edges, edge_columns="amount")
    assert graph.edges_at([1], edge_where=condition)["dst"].to_pylist() == [2]


def test_a_column_that_parquet_cannot_hold_is_invalid_input(cluster: phantom.Cluster, name: str) -> None:
    with pytest.raises(phantom.InvalidInput, match="interval"):
        cluster.load(name, {"src": [1], "dst": [2], "x": pa.array([(1, 2, 3)], pa.month_day_nano_interval())})


@pytest.mark.parametrize("ordered", [False, True])
def test_categorical_uuids_keep_their_rows(cluster: phantom.Cluster, name: str, ordered: bool) -> None:
    a, b, c = (UUID(int=number) for number in (10, 11, 12))
    uuids = pd.CategoricalDtype([c, a, b], ordered=ordered)
    payments = pd.DataFrame({"src": [a, b], "dst": [b, c]}, dtype=uuids)
    devices = pd.Series([c, None, a], dtype=uuids)
    graph = cluster.load(f"{name}-edges", payments)
    assert graph.edges_at([str(b)]).sort_by("src").to_pylist() == payments.map(str).to_dict("records")

    graph = cluster.load(name, {"src": [1], "dst": [2]}, {"id": [1, 2, 3], "device": devices})
    assert [graph.vertex(id)["properties"]["device"] for id in (1, 2, 3)] == [str(c), None, str(a)]
