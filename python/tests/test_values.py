"""A job's `values` and `degree`'s sums are DuckDB's, in type and in every digit, wherever they are read."""

import json
import math
import random
import re
import subprocess
from collections.abc import Callable
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import phantom
from phantom._command import binary

MOST = 2**63 - 1
# The bits of the first two are those of NaNs.
LARGE = [0x7FF8000000000001, 0x7FF8000000000002, MOST, -MOST - 1, 2**53 + 1, 0]
WIDE = ["900719925474099.31", "-900719925474099.32", "0.000000000000000001", "12345678901234.5", "-0.1", "7"]
COLUMNS: dict[str, tuple[pa.DataType, list[Any]]] = {
    "n": (pa.int64(), [-3, -1, 0, 1, 2, 7, 2**31]),
    "large": (pa.int64(), LARGE),
    "money": (
        pa.decimal128(12, 2),
        [*map(Decimal, ["0.10", "0.20", "-0.30", "0", "1999.99", "-8765432.10"])],
    ),
    "wide": (pa.decimal128(38, 18), [*map(Decimal, WIDE)]),
    "x": (pa.float64(), [-1.5, 0.0, 0.1, 0.7, 2.0, 1e6]),
    "flag": (pa.bool_(), [True, False]),
    "day": (pa.date32(), [date(1, 1, 1), date(1969, 12, 31), date(2026, 3, 10), date(9999, 12, 31)]),
    "ts": (
        pa.timestamp("us", "UTC"),
        [datetime(year, 3, 10, 1, 2, 3, 4, UTC) for year in (1900, 2026, 2027)],
    ),
    "town": (pa.string(), ["Ayr", "Ely", "a town with a long name"]),
}


def table(draw: random.Random, **keys: list[Any]) -> pa.Table:
    """The `keys`, and all the `COLUMNS` with some NULLs."""
    rows = range(len(next(iter(keys.values()))))
    drawn = {
        name: pa.array([draw.choice([*values, None]) for _ in rows], kind)
        for name, (kind, values) in COLUMNS.items()
    }
    return pa.table({**keys, **drawn})


def random_values(draw: random.Random, prefixes: list[str]) -> dict[str, str]:
    """Each column has one of the `prefixes`. Only DuckDB is given the words in «marks»."""

    def one(*forms: str) -> str:
        return re.sub("@", lambda _: draw.choice(prefixes), draw.choice(forms))

    def only() -> str:
        conditions = ["@flag", "@n > 0", "@money >= 0.2 OR @town = 'Ely'", "@day < @ts", "@wide < @money"]
        return draw.choice(["", f" FILTER (WHERE {one(*conditions)})"])

    def exact() -> str:
        return one(
            *["@n", "@money", "@wide", "@money * 2", "@money - @money", "@wide + @money", "@money * @n"],
            *["@money * 0.15", "coalesce(@money, @n)", "CASE WHEN @flag THEN @wide ELSE 0.5 END", "@n % 3"],
            *["(@n > 0)«::INT»", "@day - @day"],
        )

    def any_number() -> str:
        return draw.choice([exact(), one("@x", "@x * @money", "@money / @n", "@large")])

    def extreme() -> str:
        return draw.choice(["min", "max"])

    forms: list[Callable[[], str]] = [
        lambda: f"sum({exact()}){only()}",
        lambda: f"sum({exact()}){only()}",
        lambda: f"sum({one('@x', '@x * @n')}){only()}",
        lambda: f"avg({draw.choice([exact(), one('@x')])}){only()}",
        lambda: f"stddev({any_number()}){only()}",
        lambda: f"count({one('*', '@town', '@wide', '@ts')}){only()}",
        lambda: f"{extreme()}({any_number()}){only()}",
        lambda: f"{extreme()}({one('@day', '@ts', '@flag', '@large', '@ts + INTERVAL 1 DAY')}){only()}",
        lambda: f"sum({exact()}){only()} / count(*)",
        lambda: f"sum({exact()}){only()} - coalesce({extreme()}({exact()}){only()}, 0.25) * 2",
        lambda: f"max({one('@day')}) - min({one('@day')}){only()}",
        lambda: f"CASE WHEN count(*){only()} > 3 THEN sum({exact()}) >= 0.3 END",
    ]
    return {f"v{number:02}": forms[number % len(forms)]() for number in range(32)}


def family(kind: pa.DataType) -> str:
    """DuckDB's sums of integers are decimals with no places."""
    if pa.types.is_decimal(kind):
        return f"decimal of {kind.scale} places" if kind.scale else "int64"
    return "int64" if pa.types.is_integer(kind) else "timestamp" if pa.types.is_timestamp(kind) else str(kind)


def assert_equal(found: pa.Table, expected: pa.Table, values: dict[str, str]) -> None:
    found, expected = found.sort_by("id"), expected.sort_by("id")
    assert found["id"].to_pylist() == expected["id"].to_pylist()
    for name, text in values.items():
        assert family(found[name].type) == family(expected[name].type), text
        for value, right in zip(found[name].to_pylist(), expected[name].to_pylist(), strict=True):
            if isinstance(right, float) and value is not None:
                # Terms that cancel leave an error that goes by their own size.
                size = 1e19 if "large" in text else 1e15 if "wide" in text else 1e9
                assert math.isclose(value, right, rel_tol=1e-9, abs_tol=1e-14 * size), text
            else:
                assert value == right, text


@pytest.mark.parametrize("seed", range(4))
def test_random_values_are_those_of_duckdb(
    cluster: phantom.Cluster, name: str, tmp_path: Path, seed: int
) -> None:
    draw = random.Random(seed)
    ids: list[Any] = [f"account {it}" if seed % 2 else it * 7 - 300 for it in range(200)]
    pairs = [[ids[int(draw.random() ** 4 * 190)] for _ in range(2)] for _ in range(3000)]
    sources, targets = zip(*(pair for pair in pairs if pair[0] != pair[1]), strict=True)
    pq.write_table(table(draw, id=ids), tmp_path / "v.parquet")
    pq.write_table(table(draw, src=list(sources), dst=list(targets)), tmp_path / "e.parquet")
    peer = duckdb.connect(config={"ieee_floating_point_ops": False, "error_on_division_by_zero": False})
    peer.sql("SET TimeZone = 'UTC'")
    for it in "ve":
        peer.sql(f"CREATE TABLE {it} AS FROM '{tmp_path}/{it}.parquet'")

    back = "SELECT * REPLACE (dst AS src, src AS dst) FROM e"
    both_ends = "JOIN v self ON src = self.id JOIN v other ON dst = other.id"
    ends = ["self.", "other."]
    # Each has a job, the prefixes of its columns, and the query for its values.
    around = "SELECT id, [listed] FROM v, LATERAL (SELECT [values] FROM (%s) e %s WHERE src = v.id) totals"
    cases: list[tuple[dict[str, Any], list[str], str]] = [
        ({"direction": "out"}, ["«e.»"], around % ("FROM e", both_ends)),
        ({"direction": "in"}, ["«e.»", *ends], around % (back, both_ends)),
        ({"direction": "both"}, ["«e.»", "other."], around % (f"FROM e UNION ALL {back}", both_ends)),
        ({"over": "neighbours"}, ends, around % ("SELECT DISTINCT src, dst FROM e", both_ends)),
        (
            {"by": "town", "one_row": True},
            [""],
            "SELECT min(id) id, [values] FROM v WHERE town NOT NULL GROUP BY town",
        ),
        (
            {"by": "n"},
            [""],
            "SELECT id, [listed] FROM v JOIN (SELECT n, [values] FROM v GROUP BY n) totals USING (n)",
        ),
    ]
    jobs, expected = [], []
    for number, (fields, prefixes, query) in enumerate(cases):
        values = random_values(draw, prefixes)
        ours = {column: re.sub("«.*?»", "", text) for column, text in values.items()}
        algorithm = "summary" if "by" in fields else "aggregate"
        jobs.append({"name": f"j{number}", "algorithm": algorithm, "values": ours, **fields})
        theirs = ", ".join(f"{re.sub('[«»]', '', text)} AS {column}" for column, text in values.items())
        expected.append(peer.sql(query.replace("[values]", theirs).replace("[listed]", ", ".join(values))))
    (tmp_path / "jobs.jsonl").write_text("\n".join(map(json.dumps, jobs)))

    def run(*words: str) -> None:
        subprocess.check_output([binary(), "--json", "--cluster", cluster.dir, *words], cwd=tmp_path)

    tables = ["--edges", "e.parquet", "--vertices", "v.parquet", "--edge-columns", ",".join(COLUMNS)]
    run("load", name, *tables)
    run("submit", name, "jobs.jsonl", "--out", "out", "--checkpoint-every", "7")
    for job, rows in zip(jobs, expected, strict=True):
        found = pq.read_table(tmp_path / "out" / str(job["name"]) / "result.parquet")
        assert_equal(found, rows.to_arrow_table(), dict(job["values"]))
    run("verify", "jobs.jsonl", *tables, "--results", "out")


def column(job: phantom.Job, name: str, **rows: Any) -> list[Any]:
    found = job.to_arrow(**rows)
    return list((found if rows else found.sort_by("id"))[name].to_pylist())


def test_accounts_reach_their_exact_threshold_through_uses_even_on_another_snapshot(
    cluster: phantom.Cluster, name: str
) -> None:
    draw = random.Random(5)
    rows = []
    for account in range(300):
        cents = [draw.randrange(100_000, 300_000) for _ in range(3)]
        rows += [(1000 + payer, account, it) for payer, it in enumerate([*cents, 1_000_000 - sum(cents)])]
        rows.append((account, 2000, 1_000_000 - account % 2))
    sources, targets, amounts = zip(*rows, strict=True)
    money = pa.array([Decimal(it) / 100 for it in amounts], pa.decimal128(18, 2))
    edges = pa.table({"src": sources, "dst": targets, "amount": money})
    graph = cluster.load(name, edges=edges, edge_columns=["amount"])
    sums = graph.degree(weight="amount")
    assert sums.to_arrow().schema.field("in_sum").type == pa.decimal128(38, 2)
    for snapshot in [graph, cluster.load(f"{name}-next", edges=edges.select(["src", "dst"]))]:
        for where, expected in [
            ("d.in_sum >= 10000 AND id < 1000", range(300)),
            ("d.in_sum = d.out_sum", range(0, 300, 2)),
            ("d.in_sum - d.out_sum = 0.01", range(1, 300, 2)),
        ]:
            assert column(snapshot.cc(uses={"d": sums}, where=where), "id") == list(expected), where
        again = snapshot.aggregate({"all": "sum(other.d.in_sum)"}, direction="in", uses={"d": sums})
        assert column(again, "all", ids=[2000]) == [Decimal(3_000_000)]


def test_a_sum_fails_only_if_its_total_does_not_fit(cluster: phantom.Cluster, name: str) -> None:
    vast = Decimal("9" * 36 + ".99")
    signs = [1] * 20 + [-1] * 19
    terms = {
        "n": [MOST * sign for sign in signs],
        "d": pa.array([vast.copy_sign(sign) for sign in signs], pa.decimal128(38, 2)),
    }
    members = list(range(1, 1 + len(signs)))
    graph = cluster.load(
        name,
        edges=pa.table({"src": [0] * len(signs), "dst": members, **terms}),
        vertices=pa.table({"id": members, "one": [1] * len(signs), **terms}),
        edge_columns=list(terms),
    )
    ways: list[Callable[[str], phantom.Job]] = [
        lambda text: graph.aggregate({"v": text.replace("@", "")}),
        lambda text: graph.aggregate({"v": text.replace("@", "other.")}, over="neighbours"),
        lambda text: graph.summary("one", {"v": text.replace("@", "")}, one_row=True),
    ]
    for way in ways:
        for term, total in [("@n", MOST), ("@d", vast)]:
            assert column(way(f"sum({term})"), "v")[0] == total
            too_large = f"sum({term}) FILTER (WHERE {term} > 0)"
            with pytest.raises(phantom.JobFailed, match="`v` overflows"):
                way(too_large).wait()
            assert column(way(f"CASE WHEN count(*) > 99 THEN {too_large} ELSE 1 END"), "v")[0] == 1
    with pytest.raises(phantom.JobFailed, match="`out_sum` overflows"):
        graph.degree(weight="n", edge_where="n > 0").wait()


def test_decimals_keep_every_digit_in_chosen_rows_json_and_exports(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    # As floats, the long ones are all equal.
    amounts = [
        Decimal(it) for it in ["900719925474099.31", "-0.5", "900719925474099.33", "900719925474099.32"]
    ]
    edges = pa.table({"src": range(4), "dst": [4] * 4, "amount": pa.array(amounts, pa.decimal128(20, 2))})
    graph = cluster.load(name, edges=edges, edge_columns=["amount"])
    job = graph.aggregate({"paid": "sum(amount)", "top": "max(amount)", "vast": "max(amount > 1)"})
    whole = job.to_arrow().sort_by("id")
    assert whole.schema.types[1:] == [pa.decimal128(38, 2), pa.decimal128(20, 2), pa.bool_()]
    assert whole["paid"].to_pylist() == [*amounts, None]
    # The nodes pick a few leading rows, and the client picks many.
    for count in [5, 20_000]:
        assert job.to_arrow(top=count).equals(whole.take([2, 3, 0, 1, 4]))
    words = [binary(), "--json", "--cluster", cluster.dir, "result", str(job.id), "--ids", "0,1"]
    printed = json.loads(subprocess.check_output(words))
    assert [(row["paid"], row["vast"]) for row in printed] == [("900719925474099.31", True), (-0.5, False)]
    job.export(tmp_path / "exported")
    exported = pa.concat_tables(map(pq.read_table, (tmp_path / "exported").rglob("*.parquet")))
    assert exported.sort_by("id").equals(whole)


def test_a_deviation_is_within_its_bound_far_from_zero(cluster: phantom.Cluster, name: str) -> None:
    count = 200_000
    times = [10**15 + row for row in range(count)]
    edges = pa.table({"src": [0] * count, "dst": [1 + row % 500 for row in range(count)], "time": times})
    job = cluster.load(name, edges=edges, edge_columns=["time"]).aggregate({"v": "stddev(time)"})
    assert column(job, "v")[0] == pytest.approx(math.sqrt(count * (count + 1) / 12), rel=1e-9)


def test_a_value_of_the_wrong_type_fails_with_its_name(cluster: phantom.Cluster, name: str) -> None:
    edges = table(random.Random(6), src=[0, 1], dst=[1, 2])
    graph = cluster.load(name, edges=edges, edge_columns=list(COLUMNS))
    for text, clue in [
        ("max(ts) * 2", "bad value `v`"),
        ("CASE WHEN count(*) > 1 THEN 'many' END", "`v`: it gives text"),
        ("max(town)", "a number, a boolean or a time"),
        ("sum(day)", "a number or a boolean"),
        ("sum(money) / n", "`n` must be inside an aggregate"),
        ("sum(max(n))", "`max` cannot stand here"),
        ("last(money)", "`last`"),
    ]:
        with pytest.raises(phantom.JobFailed, match=clue):
            graph.aggregate({"v": text}).wait()


def test_aggregates_that_do_not_go_together_are_refused_at_once(cluster: phantom.Cluster, name: str) -> None:
    draw = random.Random(6)
    graph = cluster.load(name, table(draw, src=[0], dst=[1]), table(draw, id=[0, 1]), edge_columns=["ts"])
    jobs = [
        {"algorithm": "aggregate", "direction": "both", "values": {"a": "sum(other.n)", "v": "max(ts) * 2"}},
        {"algorithm": "aggregate", "over": "neighbours", "values": {"v": "min(other.day) + max(self.day)"}},
        {"algorithm": "summary", "by": "n", "values": {"v": "max(ts) * 2"}},
    ]
    # No job that is accepted can end before the one that it uses.
    first = graph.pagerank(iterations=2**40)
    try:
        batch = graph.submit(
            [{"name": f"j{number}", "uses": {"first": first.id}, **job} for number, job in enumerate(jobs)]
        )
        assert all("bad value `v`" in str(batch[f"j{number}"].status().error) for number in range(len(jobs)))
    finally:
        first.cancel()


def test_decimals_name_groups_and_literals_keep_their_places(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    # The first three have one nearest float.
    wide = ["900719925474099.31", "900719925474099.32", "900719925474099.31", "0", "-0.0", "0.5", None]
    vertices = pa.table(
        {
            "id": range(7),
            "wide": pa.array([it and Decimal(it) for it in wide], pa.decimal128(38, 18)),
            "money": pa.array(
                map(Decimal, ["0.1", "0.2", "0.10", "3", "3", "0.2", "7"]), pa.decimal128(9, 2)
            ),
            "x": [-1.7e308, 0.0, 1.7e308, 1.0, 2.0, 0.0, 0.0],
        }
    )
    pq.write_table(vertices, tmp_path / "v.parquet")
    pq.write_table(pa.table({"src": [0], "dst": [1]}), tmp_path / "e.parquet")
    tables: dict[str, Any] = {"edges": tmp_path / "e.parquet", "vertices": tmp_path / "v.parquet"}
    values = {"n": "count(*)", "v": "sum(money * 1.50)"}
    jobs = [{"name": by, "algorithm": "summary", "by": by, "values": values} for by in ("wide", "money")]
    vast = {"name": "vast", "algorithm": "summary", "by": "wide", "values": {"v": "stddev(x * 0.7)"}}
    (tmp_path / "jobs.jsonl").write_text("\n".join(map(json.dumps, [*jobs, vast])))
    batch = cluster.load(name, **tables).submit(tmp_path / "jobs.jsonl").wait()
    for by in "wide", "money":
        window = f"OVER (PARTITION BY {by})"
        query = (
            f"SELECT id, count(*) {window} n, sum(money * 1.50) {window} v FROM vertices WHERE {by} NOT NULL"
        )
        assert_equal(batch[by].to_arrow(), duckdb.sql(query).to_arrow_table(), values)
    assert column(batch["vast"], "v")[0] == pytest.approx(0.7 * 2**0.5 * 1.7e308)
    batch.save(tmp_path / "out")
    phantom.verify(tmp_path / "jobs.jsonl", results=tmp_path / "out", **tables)
