"""Expressions keep the vertices that DuckDB's do, in jobs and in `verify`."""

import json
import random
import re
import subprocess
from decimal import Decimal
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import phantom
from phantom._command import binary


def connect() -> duckdb.DuckDBPyConnection:
    """A DuckDB in which division by zero gives NULL."""
    return duckdb.connect(config={"ieee_floating_point_ops": False, "error_on_division_by_zero": False})


def check_filters(
    cluster: phantom.Cluster, name: str, folder: Path, vertices: pa.Table, filters: list[str]
) -> None:
    """Only DuckDB is given the words of a filter that are in «marks»."""
    pq.write_table(vertices, folder / "vertices.parquet")
    (folder / "edges.csv").write_text("src,dst\n0,1\n")
    ours = (re.sub("«.*?»", "", text) for text in filters)
    jobs = [{"name": f"j{number}", "algorithm": "cc", "where": text} for number, text in enumerate(ours)]
    (folder / "jobs.jsonl").write_text("\n".join(map(json.dumps, jobs)))

    def run(*words: str) -> None:
        subprocess.check_output([binary(), "--json", "--cluster", cluster.dir, *words], cwd=folder)

    tables = ["--edges", "edges.csv", "--vertices", "vertices.parquet"]
    run("load", name, *tables)
    run("submit", name, "jobs.jsonl", "--out", "out")
    peer = connect()
    peer.sql(f"CREATE TABLE accounts AS FROM '{folder}/vertices.parquet'")
    for job, text in zip(jobs, filters, strict=True):
        expected = peer.sql(
            f"SELECT id FROM accounts WHERE {re.sub('[«»]', '', text)} ORDER BY id"
        ).fetchall()
        kept = pq.read_table(folder / "out" / job["name"] / "result.parquet")["id"].to_pylist()
        assert sorted(kept) == [row[0] for row in expected], job["where"]
    run("verify", "jobs.jsonl", *tables, "--results", "out")


def test_a_float_of_32_bits_equals_the_literal_that_it_prints_as(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    risks = [0.7, 0.1, 0.9, 2.0**24, None]
    vertices = pa.table({"id": range(5), "risk": pa.array(risks, pa.float32()), "wide": risks})
    filters = ["risk >= 0.7", "0.1 >= risk", "risk IN (0.1, 0.9)", "risk = 16777217", "risk >= 7e-1"]
    check_filters(cluster, name, tmp_path, vertices, [*filters, "risk = wide", "wide = 0.7"])


def accounts(draw: random.Random, count: int) -> pa.Table:
    """Few distinct values, so that sums often tie with literals."""

    def column(values: list[object], kind: pa.DataType) -> pa.Array:
        return pa.array([draw.choice([*values, None]) for _ in range(count)], kind)

    return pa.table(
        {
            "id": range(count),
            "n": column([-3, -1, 0, 1, 2, 3, 7, 10], pa.int64()),
            "x": column([-1.5, 0.0, 0.1, 0.2, 0.7, 2.0], pa.float64()),
            "f": column([-0.3, 0.0, 0.1, 0.2, 0.7, 3.0], pa.float32()),
            "d": column([*map(Decimal, ["-0.30", "0", "0.10", "0.20", "0.70", "2"])], pa.decimal128(24, 2)),
            "town": column(["Ayr", "Ely", "a town with a long name"], pa.string()),
        }
    )


def number(draw: random.Random, columns: list[str], depth: int) -> str:
    def inner() -> str:
        return number(draw, columns, depth - 1)

    if depth == 0 or draw.random() < 0.15:
        return draw.choice([*columns, *columns, "0", "1", "2", "3", "0.1", "0.3", "0.7", "2e-1"])
    operator = draw.choice("+-*/")
    forms = [f"({inner()} {operator} {inner()})", f"{inner()} {operator} {inner()}"] * 3
    return draw.choice([*forms, f"abs({inner()})", f"-({inner()})", f"coalesce({inner()}, {inner()})"])


def condition(draw: random.Random, columns: list[str], depth: int) -> str:
    left, right, third = (number(draw, columns, draw.randrange(3)) for _ in range(3))
    forms = [f"{left} {operator} {right}" for operator in ["=", "<>", "<", ">="]]
    forms += [f"{left} IS NULL", f"{left} IN (0, 0.3, 0.7, 2)", f"{left} >= {right} AND {left} <= {third}"]
    if depth > 0:
        one, other = (condition(draw, columns, depth - 1) for _ in range(2))
        forms += [f"({one}) AND ({other})", f"({one}) OR NOT ({other})", f"({one}) IS NOT TRUE"]
    return draw.choice(forms)


def test_random_arithmetic_keeps_the_vertices_that_duckdb_does(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    draw = random.Random(1)
    filters = [condition(draw, ["n", "x", "f", "d"], 1) for _ in range(400)]
    check_filters(cluster, name, tmp_path, accounts(draw, 500), filters)


def assert_same_rows(found: pa.Table, expected: duckdb.DuckDBPyRelation, what: dict[str, str]) -> None:
    rows = found.sort_by("id").select(expected.columns).to_pylist()
    wanted = expected.order("id").fetchall()
    assert len(rows) == len(wanted), what
    for row, right in zip(rows, wanted, strict=True):
        for (column, value), other in zip(row.items(), right, strict=True):
            is_rounded = isinstance(other, float) and not isinstance(value, Decimal)
            close = pytest.approx(other, rel=1e-9, abs=1e-9) if is_rounded else other
            assert value == close, what.get(column)


def test_aggregates_and_summaries_are_those_of_duckdb(cluster: phantom.Cluster, name: str) -> None:
    draw = random.Random(2)
    vertices = accounts(draw, 300)
    pairs = sorted({(a, b) for _ in range(2000) if (a := draw.randrange(300)) != (b := draw.randrange(99))})
    edges = pa.table({"src": [a for a, _ in pairs], "dst": [b for _, b in pairs]})
    graph = cluster.load(name, edges=edges, vertices=vertices)
    peer = connect()
    peer.register("vertices", vertices)
    peer.register("edges", edges)

    def random_values(columns: list[str]) -> dict[str, str]:
        functions = ["count", "sum", "avg", "min", "max"] * 6
        return {f"v{i}": f"{function}({number(draw, columns, 2)})" for i, function in enumerate(functions)}

    def select(values: dict[str, str], over: str = "") -> str:
        return ", ".join(f"{call} {over} AS {column}" for column, call in values.items())

    out, back = "SELECT src, dst FROM edges", "SELECT dst AS src, src AS dst FROM edges"
    for direction, over, rows in [
        ("out", "rows", out),
        ("in", "neighbours", back),
        ("both", "rows", f"{out} UNION ALL {back}"),
        ("both", "neighbours", f"{out} UNION {back}"),
    ]:
        values = random_values([f"{end}.{column}" for end in ["self", "other"] for column in "nxfd"])
        values |= {"rows": "count(*)", "near": "sum(other.town = self.town)"}
        joined = f"({rows}) JOIN vertices self ON src = self.id JOIN vertices other ON dst = other.id"
        counts = ", ".join(f"coalesce({it}, 0) AS {it}" for it in values if values[it].startswith("count"))
        grouped = f"SELECT src AS id, {select(values)} FROM {joined} GROUP BY src"
        expected = (
            f"SELECT * REPLACE ({counts}) FROM (SELECT id FROM vertices) LEFT JOIN ({grouped}) USING (id)"
        )
        assert_same_rows(
            graph.aggregate(values, direction=direction, over=over).to_arrow(), peer.sql(expected), values
        )

    for by in ["town", "n"]:
        values = random_values(["n", "x", "f", "d"])
        expected = (
            f"SELECT id, {select(values, f'OVER (PARTITION BY {by})')} FROM vertices WHERE {by} NOT NULL"
        )
        assert_same_rows(graph.summary(by, values).to_arrow(), peer.sql(expected), values)
        expected = f"SELECT min(id) AS id, {select(values)} FROM vertices WHERE {by} NOT NULL GROUP BY {by}"
        assert_same_rows(graph.summary(by, values, one_row=True).to_arrow(), peer.sql(expected), values)


def test_sums_over_stored_rows_are_those_of_duckdb(cluster: phantom.Cluster, name: str) -> None:
    draw = random.Random(3)
    vertices = accounts(draw, 100)
    edges = accounts(draw, 5000).drop_columns("id")
    for end in ["src", "dst"]:
        edges = edges.append_column(end, pa.array([draw.randrange(40) for _ in range(5000)]))
    graph = cluster.load(name, edges=edges, vertices=vertices, edge_columns=["n", "x", "f", "d", "town"])
    peer = connect()
    peer.register("vertices", vertices)
    peer.register("edges", edges)
    values = {
        f"v{i}": f"sum({number(draw, ['e.n', 'e.d', 'e.f', 'other.x', 'self.d'], 2)})" for i in range(30)
    }
    sums = ", ".join(f"{call} AS {column}" for column, call in values.items())
    rows = "edges e JOIN vertices self ON dst = self.id JOIN vertices other ON src = other.id"
    passes = "e.town <> 'Ely' AND e.f >= 0.1"
    grouped = f"SELECT dst AS id, {sums} FROM {rows} WHERE {passes} GROUP BY dst"
    expected = peer.sql(f"FROM (SELECT id FROM vertices) LEFT JOIN ({grouped}) USING (id)")
    plain = {column: call.replace("e.", "") for column, call in values.items()}
    found = graph.aggregate(plain, direction="in", edge_where="town <> 'Ely' AND f >= 0.1")
    assert_same_rows(found.to_arrow(), expected, values)
