"""One table gives one answer, in whichever format it comes and in whichever order its rows are added."""

import gzip
import json
import math
import random
import statistics
import subprocess
from collections.abc import Callable
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from typing import Any

import duckdb
import networkx as nx
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

import phantom
from phantom._command import binary

Payment = tuple[int, int, Decimal | None]
ACCOUNTS = 200
VALUES = {
    "alert": "sum(amount) >= 10000",
    "alike": "avg(amount) = max(amount)",
    "large": "count(*) FILTER (WHERE amount >= 1000.10)",
    "least": "min(amount)",
    "taxed": "sum(amount * 1.19)",
    "total": "sum(amount)",
}


def payments(seed: int) -> list[Payment]:
    """Each account takes equal amounts, or exactly 10,000.00, or a cent less. Some amounts are missing."""
    draw = random.Random(seed)
    rows: list[tuple[int, int | None]] = []
    for account in range(ACCOUNTS):
        cents = [draw.randrange(50_000, 150_000) for _ in range(6)]
        cents = draw.choice(
            [cents[:1] * 7, *([*cents, total - sum(cents)] for total in (999_999, 1_000_000))]
        )
        rows += [(account, it) for it in [*cents, *[None] * draw.randrange(2)]]
    draw.shuffle(rows)
    return [
        (ACCOUNTS + n, dst, None if it is None else Decimal(it).scaleb(-2))
        for n, (dst, it) in enumerate(rows)
    ]


def table(rows: list[Payment], kind: pa.DataType, convert: Callable[[Decimal], Any] = Decimal) -> pa.Table:
    src, dst, amounts = zip(*rows, strict=True)
    return pa.table(
        {"src": src, "dst": dst, "amount": pa.array([it and convert(it) for it in amounts], kind)}
    )


def text(rows: list[Payment], spell: Callable[[Decimal], str] = str, null: str = "", gap: str = ",") -> bytes:
    lines = [
        ("src", "dst", "amount"),
        *((src, dst, null if it is None else spell(it)) for src, dst, it in rows),
    ]
    return "".join(gap.join(map(str, line)) + "\n" for line in lines).encode()


def write(form: str, rows: list[Payment], folder: Path) -> dict[str, Any]:
    """Writes the rows in one `form`, and gives the options that it needs."""
    money = pa.decimal128(12, 2)
    match form:
        case "csv":
            (folder / "a.csv").write_bytes(text(rows))
        case "numpy":
            (folder / "a.csv.gz").write_bytes(gzip.compress(text(rows, lambda it: repr(float(it)), "nan")))
        case "exponents":
            (folder / "a.tsv").write_bytes(text(rows, lambda it: f"{it:E}", "NULL", "\t"))
        case "commas":
            (folder / "a.csv").write_bytes(text(rows, lambda it: str(it).replace(".", ","), gap=";"))
            return {"decimal_comma": True}
        case "parquet":
            pq.write_table(table(rows, money), folder / "a.parquet")
        case "mixed":
            pq.write_table(table(rows[::2], money), folder / "a.parquet")
            (folder / "b.csv").write_bytes(text(rows[1::2]))
        case "strings":
            pq.write_table(table(rows, pa.string(), str), folder / "a.parquet")
            return {"types": {"amount": "decimal"}}
        case "doubles":
            pq.write_table(table(rows, pa.float64(), float), folder / "a.parquet")
            return {"types": {"amount": "decimal(12,2)"}}
        case "delta":
            write_deltalake(folder, table(rows, money))
    return {}


def rows_of(job: phantom.Job) -> list[tuple[Any, ...]]:
    """Those of the accounts."""
    rows = job.to_arrow().sort_by("id").to_pylist()
    return [tuple(row.values()) for row in rows if row["id"] < ACCOUNTS]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    "form", ["csv", "numpy", "exponents", "commas", "parquet", "mixed", "strings", "doubles", "delta"]
)
def test_amounts_in_any_format_give_what_duckdb_gives_for_decimals(
    cluster: phantom.Cluster, name: str, tmp_path: Path, form: str, seed: int
) -> None:
    rows = payments(seed)
    # DuckDB rounds some means of equal amounts twice.
    values = VALUES | {"alike": "min(amount) = max(amount)"}
    query = f"SELECT dst, {', '.join(values.values())} FROM payments GROUP BY dst ORDER BY dst"
    expected = duckdb.from_arrow(table(rows, pa.decimal128(12, 2))).query("payments", query).fetchall()
    graph = cluster.load(name, tmp_path, edge_columns="amount", **write(form, rows, tmp_path))
    assert rows_of(graph.aggregate(VALUES, direction="in")) == expected
    degrees = graph.degree(weight="amount", edge_where="amount IS NOT NULL")
    assert [(row[0], row[5]) for row in rows_of(degrees)] == [(row[0], row[-1]) for row in expected]


def test_totals_of_floats_are_the_exact_ones_rounded_once(cluster: phantom.Cluster, name: str) -> None:
    draw = random.Random(1)
    terms = [[draw.uniform(-1, 1) * 10 ** draw.randrange(7) for _ in range(30)] for _ in range(ACCOUNTS)]
    dst = [account for account in range(ACCOUNTS) for _ in range(30)]
    src = range(ACCOUNTS, ACCOUNTS + len(dst))
    floats = [it for own in terms for it in own]
    edges, vertices = {"src": src, "dst": dst, "x": floats}, {"id": src, "payee": dst, "x": floats}
    graph = cluster.load(name, edges, vertices, edge_columns="x")
    expected = [
        (float(statistics.mean(exact)), math.sqrt(statistics.variance(exact)), float(sum(exact)))
        for exact in ([*map(Fraction, own)] for own in terms)
    ]

    def values(term: str) -> dict[str, str]:
        return {function: f"{function}({term})" for function in ["avg", "stddev", "sum"]}

    for job in [
        graph.aggregate(values("x"), direction="in"),
        graph.aggregate(values("other.x"), direction="in", over="neighbours"),
    ]:
        assert [row[1:] for row in rows_of(job)] == expected
    groups = graph.summary("payee", values("x"), one_row=True).to_arrow().sort_by("id").to_pylist()
    assert [tuple(row.values())[1:] for row in groups] == expected


@pytest.mark.parametrize(
    "carry",
    [
        pd.DataFrame.to_dict,
        lambda frame: frame.to_dict("list"),
        lambda frame: {name: frame[name].to_numpy() for name in frame},
        lambda frame: {name: np.ma.array(frame[name].to_numpy(), mask=False) for name in frame},
        lambda frame: {name: list(frame[name].astype("Float32")) for name in frame},
        lambda frame: nx.from_pandas_edgelist(frame, "src", "dst", "amount", nx.DiGraph),
    ],
    ids=["labels", "lists", "numpy", "masked", "na", "networkx"],
)
def test_a_missing_amount_is_null_whatever_carries_it(
    cluster: phantom.Cluster, name: str, carry: Callable[[pd.DataFrame], Any]
) -> None:
    frame = pd.DataFrame({"src": [1001, 1002, 1003], "dst": [0, 0, 0], "amount": [20000.0, np.nan, 5.0]})
    graph = cluster.load(name, carry(frame), edge_columns="amount")
    values = {"large": "count(*) FILTER (WHERE amount >= 10000)", "total": "sum(amount)"}
    assert rows_of(graph.aggregate(values, direction="in")) == [(0, 1, 20005)]


@pytest.mark.parametrize("form", ["parquet", "delta"])
def test_decimals_without_a_fraction_are_added_as_decimals(
    cluster: phantom.Cluster, name: str, tmp_path: Path, form: str
) -> None:
    wei = table([(ACCOUNTS + n, 0, Decimal(10**18)) for n in range(20)], pa.decimal128(38, 0))
    write_deltalake(tmp_path, wei) if form == "delta" else pq.write_table(wei, tmp_path / "a.parquet")
    graph = cluster.load(name, tmp_path, edge_columns="amount")
    assert rows_of(graph.aggregate({"total": "sum(amount)"}, direction="in")) == [(0, 20 * 10**18)]
    assert rows_of(graph.degree(weight="amount"))[0][5] == 20 * 10**18


@pytest.mark.parametrize("library", ["pandas", "polars"])
def test_ordered_categories_are_not_put_in_the_order_of_their_letters(
    cluster: phantom.Cluster, name: str, tmp_path: Path, library: str
) -> None:
    bands, path = ["low", "medium", "high"], tmp_path / "a.parquet"
    if library == "pandas":
        pd.DataFrame({"id": range(3), "band": pd.Categorical(bands, bands, ordered=True)}).to_parquet(path)
    else:
        pl.DataFrame({"id": range(3), "band": pl.Series(bands, dtype=pl.Enum(bands))}).write_parquet(path)
    graph = cluster.load(name, {"src": [0], "dst": [1]}, path)
    assert [row[0] for row in rows_of(graph.cc(where="band IN ('medium', 'high')"))] == [1, 2]
    for condition in ["band >= 'medium'", "coalesce(band, 'low') < 'high'", "greatest(band, 'low') = 'low'"]:
        with pytest.raises(phantom.PhantomError, match="ordered categories"):
            graph.cc(where=condition).wait()


def test_a_column_with_no_value_is_null_in_aggregates_and_in_jobs_that_use_them(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    (tmp_path / "e.csv").write_text("src,dst,ts,disputed\n0,1,2026-03-01 10:00:00,\n")
    (tmp_path / "v.csv").write_text("id,closed\n0,\n1,\n")
    graph = cluster.load(name, tmp_path / "e.csv", tmp_path / "v.csv", edge_columns=["ts", "disputed"])
    values = {
        "delay": "min(disputed) - min(ts)",
        "first": "min(disputed)",
        "late": "count(*) FILTER (WHERE ts > other.closed OR other.closed < self.closed)",
    }
    recent = {"name": "recent", "algorithm": "cc", "uses": {"a": "all"}, "where": "a.first >= '2026-03-01'"}
    batch = graph.submit([{"name": "all", "algorithm": "aggregate", "values": values}, recent]).wait()
    assert rows_of(batch["all"]) == [(0, None, None, 0), (1, None, None, 0)]
    assert rows_of(batch["recent"]) == []


def test_times_that_no_sample_showed_fail_every_question_that_needs_them(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    # The samples are shared among the files, and come from the start of a compressed one.
    for number in range(600):
        (tmp_path / f"{number}.csv").write_text("src,dst,ts\n")
    late = "src,dst,ts\n" + "7,8,\n" * 30_000 + "1,2,2026-03-01 10:00:00\n2,1,2026-03-02 10:00:00\n"
    (tmp_path / "late.csv.gz").write_bytes(gzip.compress(late.encode()))
    graph = cluster.load(name, tmp_path, edge_columns="ts")
    frames = {"time": "ts", "frames": {"p": {"of": "reverse"}}, "values": {"n": "count(*) OVER p"}}
    questions: list[Callable[[], object]] = [
        lambda: graph.cycles(3, time="ts").wait(),
        lambda: graph.temporal_reach(1, time="ts").wait(),
        lambda: graph.submit([{"name": "rows", "algorithm": "rows", **frames}]).wait(),
        lambda: graph.edges_at([1], latest=1, time="ts"),
    ]
    # The second round may read timelines.
    for ask in questions * 2:
        with pytest.raises(phantom.PhantomError, match="`ts` had no value in the samples"):
            ask()


def test_a_used_maximum_of_32_bit_floats_meets_its_threshold(cluster: phantom.Cluster, name: str) -> None:
    accounts = pa.table({"id": [0, 1], "risk": pa.array([0.1, 0.7], pa.float32())})
    around = {"name": "around", "algorithm": "aggregate", "values": {"worst": "max(other.risk)"}}
    alerts = {"name": "alerts", "algorithm": "cc", "uses": {"a": "around"}, "where": "a.worst >= 0.7"}
    batch = cluster.load(name, {"src": [0], "dst": [1]}, accounts).submit([around, alerts]).wait()
    assert rows_of(batch["alerts"]) == [(0, 0)]


def test_amounts_in_text_are_doubles_where_they_could_not_stay_exact(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    edges, vertices = tmp_path / "e.csv", tmp_path / "v.parquet"
    edges.write_text("src,dst,amount,coins\n1,0,20000001.25,8765.12345678\n")
    pq.write_table(pa.table({"id": [1], "one": pa.array([1], pa.float32())}), vertices)
    values = {
        "beside": "sum(amount * other.one)",
        "chosen": "sum(amount) FILTER (WHERE other.one > 0.5)",
        "fourth": "avg(coins * coins * coins * coins)",
        "over": "count(*) FILTER (WHERE amount > other.one * 20000002 - 2)",
        "square": "sum(coins * coins)",
    }
    jobs = [{"name": "a", "algorithm": "aggregate", "direction": "in", "values": values}]
    job = cluster.load(name, edges, vertices, edge_columns=["amount", "coins"]).submit(jobs).wait()["a"]
    coins = Decimal("8765.12345678")
    expected = (0, 20000001.25, Decimal("20000001.25"), pytest.approx(float(coins**4)), 1, coins**2)
    assert rows_of(job)[0] == expected
    assert isinstance(rows_of(job)[0][2], Decimal)

    job.save(tmp_path / "out" / "a")
    verify(tmp_path, jobs, "amount,coins")


def verify(folder: Path, jobs: list[dict[str, Any]], edge_columns: str) -> None:
    (folder / "jobs.jsonl").write_text("\n".join(map(json.dumps, jobs)))
    source = [f"--edges={folder}/e.csv", f"--vertices={folder}/v.parquet", f"--edge-columns={edge_columns}"]
    subprocess.check_call([binary(), "verify", folder / "jobs.jsonl", "--results", folder / "out", *source])


@pytest.mark.parametrize("is_exported", [False, True])
def test_totals_keep_what_they_come_from_in_values_and_in_jobs_that_use_them(
    cluster: phantom.Cluster, name: str, tmp_path: Path, is_exported: bool
) -> None:
    edges, vertices = tmp_path / "e.csv", tmp_path / "v.parquet"
    edges.write_text("src,dst,amount,coins\n1,0,20000000.50,8765.12345678\n")
    floats = {"cap": pa.array([2e7, 2e7], pa.float32()), "risk": pa.array([0.1, 0.7], pa.float32())}
    pq.write_table(pa.table({"id": [0, 1], **floats}), vertices)
    values = {
        "fourth": "sum(coins * coins) * sum(coins * coins)",
        "over": "sum(amount) > max(other.cap)",
        "total": "sum(amount)",
        "worst": "max(other.risk)",
    }
    jobs: list[dict[str, Any]] = [
        {"name": "a", "algorithm": "aggregate", "direction": "in", "values": values},
        {"name": "b", "algorithm": "cc", "uses": {"a": "a"}, "where": "a.total > cap AND a.worst >= 0.7"},
    ]
    batch = cluster.load(name, edges, vertices, edge_columns=["amount", "coins"]).submit(jobs).wait()
    fourth = pytest.approx(8765.12345678**4)
    assert rows_of(batch["a"])[0] == (0, fourth, True, Decimal("20000000.50"), pytest.approx(0.7))
    assert rows_of(batch["b"]) == [(0, 0)]
    for job in "ab":
        batch[job].export(tmp_path / "out") if is_exported else batch[job].save(tmp_path / "out" / job)
    verify(tmp_path, jobs, "amount,coins")

    later = cluster.load(f"{name}-later", {"src": [0], "dst": [1]}, vertices)
    assert rows_of(later.cc(uses={"a": batch["a"]}, where=jobs[1]["where"])) == [(0, 0)]


def load_with_a_late_amount(cluster: phantom.Cluster, name: str, folder: Path, amount: str) -> phantom.Graph:
    """No sample shows it: they are shared among the files, and come from the start of a compressed one."""
    for number in range(600):
        (folder / f"{number}.csv").write_text("src,dst,amount\n")
    late = "src,dst,amount\n" + "7,8,0.25\n" * 20_000 + f"1,0,{amount}\n"
    (folder / "late.csv.gz").write_bytes(gzip.compress(late.encode()))
    return cluster.load(name, folder, edge_columns="amount")


@pytest.mark.parametrize("amount", ["0.000038501", "12345678901.23456"])
def test_an_amount_that_no_sample_showed_is_kept_and_added_exactly(
    cluster: phantom.Cluster, name: str, tmp_path: Path, amount: str
) -> None:
    graph = load_with_a_late_amount(cluster, name, tmp_path, amount)
    assert rows_of(graph.aggregate({"total": "sum(amount)"}, direction="in"))[0] == (0, Decimal(amount))
    kept = graph.submit([{"name": "r", "algorithm": "rows", "keep": ["amount"], "edge_where": "dst = 0"}])
    assert kept.wait()["r"].to_arrow()["amount"].to_pylist() == [float(amount)]


@pytest.mark.parametrize(
    ("amount", "value", "total"),
    [
        ("0.30000000000000004", "sum(amount)", 0.1 + 0.2),
        ("inf", "max(amount)", math.inf),
        ("12000000000.50", "sum(amount * amount)", Decimal("144000000012000000000.25")),
    ],
    ids=["late", "infinite", "square"],
)
def test_the_rows_that_no_sample_showed_settle_the_type_of_amounts(
    cluster: phantom.Cluster, name: str, tmp_path: Path, amount: str, value: str, total: float | Decimal
) -> None:
    (edges := tmp_path / "edges").mkdir()
    graph = load_with_a_late_amount(cluster, name, edges, amount)
    jobs = tmp_path / "jobs.jsonl"
    jobs.write_text(
        json.dumps({"name": "a", "algorithm": "aggregate", "direction": "in", "values": {"v": value}})
    )
    batch = graph.submit(jobs)
    found = rows_of(batch["a"])[0][1]
    assert (found, type(found)) == (total, type(total))
    assert graph.edges_at([0])["amount"].to_pylist() == [float(amount)]
    batch.save(tmp_path / "out")
    phantom.command("verify", jobs, results=tmp_path / "out", edges=edges, edge_columns="amount")


@pytest.mark.xfail(strict=True, raises=phantom.JobFailed, reason="journal/bugs/text-decimals-overflow.md")
def test_the_rows_that_no_sample_showed_settle_the_type_of_a_property(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    for number in range(600):
        (tmp_path / f"{number}.csv").write_text("id,risk\n")
    late = "id,risk\n" + "".join(f"{it},0.25\n" for it in range(1, 20_000)) + "0,0.30000000000000004\n"
    (tmp_path / "late.csv.gz").write_bytes(gzip.compress(late.encode()))
    cluster.load(name, {"src": [1], "dst": [0]}, tmp_path).aggregate({"risk": "sum(other.risk)"}).wait()


def test_amounts_give_way_only_in_the_operation_that_needs_it(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    edges, vertices = tmp_path / "e.csv", tmp_path / "v.parquet"
    edges.write_text("src,dst,amount,fee,long\n1,0,0.70,0.10,1234567.89\n1,2,0,0,0.123456789012345678\n")
    pq.write_table(pa.table({"id": [1], "one": pa.array([1], pa.float32())}), vertices)
    values = {
        "both": "count(*) FILTER (WHERE amount + fee >= 0.8 AND amount * other.one > 0)",
        "exact": "sum(amount + fee) FILTER (WHERE amount * other.one > 0)",
        "long": "sum(long * other.one)",
    }
    jobs = [{"name": "a", "algorithm": "aggregate", "direction": "in", "values": values}]
    job = cluster.load(name, edges, vertices, edge_columns=["amount", "fee", "long"]).submit(jobs).wait()["a"]
    assert rows_of(job)[0] == (0, 1, Decimal("0.80"), 1234567.89)
    job.save(tmp_path / "out" / "a")
    verify(tmp_path, jobs, "amount,fee,long")
