"""The algorithm `rows` against DuckDB, which finds each frame by a join, and against the reference."""

import json
import random
import re
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_values import COLUMNS, table

import phantom

START = datetime(2026, 3, 1, tzinfo=UTC)
# Each with its type, some windows, and what DuckDB subtracts for one.
TIMES: dict[str, tuple[pa.DataType, list[int], str]] = {
    "sent": (pa.timestamp("us", "UTC"), [0, 1, 3600, 86_400, 10**6], "to_seconds({})"),
    "booked": (pa.date32(), [0, 1, 3, 1000], "{}"),
    "step": (pa.int64(), [0, 1, 50, 2**63, 2**64 - 1], "{}::HUGEINT"),
}
FRAMES = {
    "pair": "src = u AND dst = v",
    "reverse": "src = v AND dst = u",
    "src_out": "src = u",
    "src_in": "dst = u",
    "dst_out": "src = v",
    "dst_in": "dst = v",
}
NUMBERS = ["n", "money", "x", "flag", "n * money", "x - n", "coalesce(n, 1)"]
CONDITIONS = ["flag", "town = 'Ely'", "src < dst", "money > 0 OR x IS NULL"]
SCOPES = {
    "where": [None, None, "n <> 1", "flag OR x > 0"],
    "edge_where": [None, None, "src < dst OR flag", "x >= 0"],
    "rows_where": [None, "booked = DATE '2026-03-12'", "self.town = other.town", "other.x > x", "false"],
}
PLAIN = [
    "other.town",
    "self.money",
    "other.wide + money",
    "CASE WHEN self.flag THEN town ELSE other.town END",
    "self.town = town",
    "least(src, dst)",
    "other.id",
    "other.ts",
    "n > self.n",
    "NULL",
    "7",
]
EDGE_COLUMNS = [*COLUMNS, *TIMES, "id"]


def payments(draw: random.Random, ids: list[Any], count: int) -> pa.Table:
    """Two accounts are in most rows. Times repeat, some are NULL, and some integers are extreme."""
    ends = {end: [ids[int(draw.random() ** 4 * len(ids))] for _ in range(count)] for end in ("src", "dst")}
    choices: dict[str, list[Any]] = {
        "sent": [
            START + timedelta(seconds=draw.randrange(2 * 10**6), microseconds=it % 2) for it in range(900)
        ],
        "booked": [date(2026, 3, 1) + timedelta(days=it) for it in range(20)],
        "step": [*range(-300, 300), -(2**63), 2**63 - 1],
    }
    choices["sent"] += [it + timedelta(hours=1) for it in choices["sent"][:200]]
    drawn = table(draw, **ends, id=list(range(count)))
    for name, values in choices.items():
        times = [None if draw.random() < 0.03 else draw.choice(values) for _ in range(count)]
        drawn = drawn.append_column(name, pa.array(times, TIMES[name][0]))
    return drawn


def random_job(draw: random.Random, name: str) -> tuple[dict[str, Any], str]:
    """A job, and the query that gives its rows in the order of `id`."""
    time = draw.choice(list(TIMES))
    _, windows, span = TIMES[time]
    frames = {
        f"f{number}": {"of": draw.choice(list(FRAMES)), "window": draw.choice([None, *windows])}
        for number in range(draw.randint(1, 4))
    }
    aggregates: dict[str, list[str]] = {frame: ["count(*)"] for frame in frames}

    def call(functions: list[str], arguments: list[str]) -> tuple[str, str]:
        frame, function = draw.choice(list(frames)), draw.choice(functions)
        argument = draw.choice({"count": ["*", *COLUMNS, "dst"]}.get(function, arguments))
        condition = draw.choice([None, None, *CONDITIONS])
        written = f"{function}({argument}){f' FILTER (WHERE {condition})' if condition else ''} OVER {frame}"
        if function in ("sum", "avg", "stddev"):
            argument = argument.replace("flag", "flag::INT")
        kept = f"FILTER (WHERE {condition or 'true'})"
        if function == "last":
            kept = f"{kept[:-1].replace('WHERE', 'WHERE (')}) AND ({argument}) IS NOT NULL)"
            aggregates[frame].append(f"(max({{'t': {time}, 'v': {argument}}}) {kept}).v")
        else:
            aggregates[frame].append(f"{function}({argument}) {kept}")
        column = f"{frame}_{len(aggregates[frame]) - 1}"
        return written, f"coalesce({column}, 0)" if function == "count" else column

    def value() -> tuple[str, str]:
        shape = draw.randrange(6)
        if shape == 0:
            return (plain := draw.choice(PLAIN)), plain
        if shape == 1:
            return call(["min", "max", "last"], [*NUMBERS, "wide", "large", "day", "ts", time])
        if shape == 2:
            form = draw.choice(
                ["{} + other.n", "coalesce({}, -1) * 2", "CASE WHEN flag THEN {} END", "n > {}"]
            )
            written, asked = call(["count", "sum", "last"], ["n", "money"])
            return form.format(written), form.format(asked)
        # The mean of wide decimals may be off by far more than the comparison below allows.
        return (
            call(["count", "sum"], [*NUMBERS, "wide"])
            if shape == 3
            else call(["sum", "avg", "stddev"], NUMBERS)
        )

    values = {f"v{number:02}": value() for number in range(draw.randint(1, 12))}
    scope = {field: draw.choice(choices) for field, choices in SCOPES.items()}
    keep = ["id", *draw.sample([*COLUMNS, *TIMES], draw.randrange(3))]
    job = {"name": name, "algorithm": "rows", "time": time, "keep": keep, "frames": frames, **scope}
    job["values"] = {name: written for name, (written, _) in values.items()}

    def totals(name: str, frame: dict[str, Any]) -> str:
        start = "true" if frame["window"] is None else f"{time} >= t - {span.format(frame['window'])}"
        columns = ", ".join(f"{it} AS {name}_{number}" for number, it in enumerate(aggregates[name]))
        return f"""LEFT JOIN (SELECT own AS id, {columns}
            FROM (SELECT id AS own, src AS u, dst AS v, {time} AS t FROM passing) JOIN passing
            ON {FRAMES[frame["of"]]} AND {time} < t AND {start} GROUP BY own) USING (id)"""

    ends = ", ".join(f'{end}.{it} AS "{end}.{it}"' for end in ("self", "other") for it in ["id", *COLUMNS])
    columns = ", ".join(["src", "dst", *keep, *(f"{asked} AS {name}" for name, (_, asked) in values.items())])
    rest = f"""SELECT {columns} FROM whole {" ".join(totals(*it) for it in frames.items())}
        WHERE {scope["rows_where"] or "true"} ORDER BY id"""
    query = f"""WITH kept AS (FROM accounts WHERE {scope["where"] or "true"}),
        passing AS (FROM edges WHERE ({scope["edge_where"] or "true"})
            AND src IN (SELECT id FROM kept) AND dst IN (SELECT id FROM kept)),
        whole AS (SELECT passing.*, {ends} FROM passing
            JOIN kept self ON self.id = src JOIN kept other ON other.id = dst)
        """
    return job, query + re.sub(r"\b((?:self|other)\.\w+)", r'"\1"', rest)


def assert_same_rows(found: pa.Table, expected: pa.Table, job: dict[str, Any]) -> None:
    assert found.column_names == expected.column_names, job
    assert found.num_rows == expected.num_rows, job
    found = found.sort_by("id")
    for name in found.column_names:
        wanted = expected[name].to_pylist()
        if pa.types.is_floating(expected[name].type):
            wanted = [it if it is None else pytest.approx(it, rel=1e-6, abs=1e-6) for it in wanted]
        elif pa.types.is_decimal(expected[name].type) and expected[name].type.scale > 0:
            assert found[name].type.scale == expected[name].type.scale, (name, job)
        assert found[name].to_pylist() == wanted, (name, job)


def check_random_jobs(
    graph: phantom.Graph, draw: random.Random, folder: Path, tables: dict[str, Any]
) -> None:
    database = duckdb.connect(config={"threads": 1})
    database.sql("SET TimeZone = 'UTC'")
    database.sql(f"CREATE TABLE edges AS FROM '{tables['edges']}/*.parquet'")
    database.sql(f"CREATE TABLE accounts AS FROM '{tables['vertices']}'")
    drawn = [random_job(draw, f"job-{number}") for number in range(25)]
    (folder / "jobs.jsonl").write_text("".join(json.dumps(job) + "\n" for job, _ in drawn))
    graph.submit(folder / "jobs.jsonl").save(folder / "out")
    for job, query in drawn:
        assert_same_rows(
            pq.read_table(folder / "out" / job["name"]), database.sql(query).to_arrow_table(), job
        )
    phantom.verify(folder / "jobs.jsonl", results=folder / "out", **tables)


def write_tables(draw: random.Random, ids: list[Any], folder: Path) -> dict[str, Any]:
    """The payments are in four files."""
    edges = payments(draw, ids, 2000)
    (folder / "edges").mkdir()
    for number in range(4):
        pq.write_table(edges.slice(500 * number, 500), folder / "edges" / f"{number}.parquet")
    pq.write_table(table(draw, id=ids), folder / "accounts.parquet")
    return {"edges": folder / "edges", "vertices": folder / "accounts.parquet", "edge_columns": EDGE_COLUMNS}


@pytest.mark.parametrize(("seed", "id_of"), [(1, lambda it: it * 10**17 - 2**62), (2, lambda it: f"é-{it}")])
def test_random_jobs_equal_duckdb(cluster: phantom.Cluster, seed: int, id_of: Any, tmp_path: Path) -> None:
    draw = random.Random(seed)
    tables = write_tables(draw, [id_of(number) for number in range(60)], tmp_path)
    check_random_jobs(cluster.load(f"rows-{seed}", **tables), draw, tmp_path, tables)


def test_so_do_those_on_a_snapshot_of_several_segments(cluster: phantom.Cluster, tmp_path: Path) -> None:
    draw = random.Random(3)
    tables = write_tables(draw, [f"a{number}" for number in range(60)], tmp_path)
    (tmp_path / "edges/3.parquet").rename(tmp_path / "later")
    first = cluster.load("rows-first", **tables)
    (tmp_path / "edges/0.parquet").unlink()
    (tmp_path / "later").rename(tmp_path / "edges/3.parquet")
    graph = cluster.load("rows-next", **tables, like=first)
    assert graph.reused["input_bytes"] > 0
    check_random_jobs(graph, draw, tmp_path, tables)


@pytest.fixture(scope="module")
def small(cluster: phantom.Cluster) -> phantom.Graph:
    edges = {
        "src": [1, 1, 1, 2, 2],
        "dst": [2, 2, 2, 1, 3],
        "ts": [START + timedelta(hours=hours) for hours in (0, 1, 1, 2, 3)],
        "amount": pa.array(map(Decimal, ["1.10", "2.20", "2.20", "4.00", "8.00"]), pa.decimal128(9, 2)),
        "big": [2**62] * 5,
        "day": [20260301] * 5,
        "note": ["a", "b", "b", "c", None],
    }
    vertices = {"id": [1, 2, 3], "risk": [0.5, None, 0.25]}
    return cluster.load("rows-small", edges, vertices, edge_columns=list(edges)[2:])


def rows_of(job: phantom.Job) -> list[tuple[Any, ...]]:
    return sorted((tuple(row.values()) for row in job.to_arrow().to_pylist()), key=str)


def test_equal_rows_are_all_there_and_columns_keep_their_types(small: phantom.Graph) -> None:
    values = {"answer": "last(amount) OVER back", "id": "max(ts) OVER back", "paid": "sum(amount) OVER back"}
    job = small.per_row(values, time="ts", frames={"back": {"of": "reverse"}}, keep="amount")
    types = [pa.decimal128(9, 2), pa.decimal128(9, 2), pa.timestamp("us", "UTC"), pa.decimal128(38, 2)]
    assert job.to_arrow().schema.types == [pa.int64(), pa.int64(), *types]
    assert rows_of(job)[1:4] == [
        (1, 2, Decimal("2.20"), None, None, None),
        (1, 2, Decimal("2.20"), None, None, None),
        (2, 1, Decimal("4.00"), Decimal("2.20"), START + timedelta(hours=1), Decimal("5.50")),
    ]
    assert "Job" in job._repr_html_()
    assert (
        small.per_row(values, time="ts", frames={"back": {"of": "pair"}}, keep="amount", rows_where="false")
        .to_arrow()
        .schema.types[2:]
        == types
    )


def test_a_snapshot_without_edge_columns_gives_a_row_for_each_pair(
    cluster: phantom.Cluster, name: str
) -> None:
    graph = cluster.load(name, {"src": ["a", "a", "b", "c"], "dst": ["b", "b", "a", "c"]})
    assert rows_of(graph.per_row()) == [("a", "b"), ("b", "a")]


def test_it_reads_results_of_this_snapshot_and_of_another(cluster: phantom.Cluster, name: str) -> None:
    earlier = cluster.load(f"{name}-1", {"src": ["c", "z"], "dst": ["b", "b"]}).degree()
    graph = cluster.load(name, {"src": ["a", "b", "x"], "dst": ["b", "c", "y"]})
    values = {"part": "other.c.component", "was": "self.y.in_degree * 10 + other.y.out_degree"}
    job = graph.per_row(values, uses={"c": graph.cc(), "y": earlier}, rows_where="self.c.component = 'a'")
    assert rows_of(job) == [("a", "b", "a", None), ("b", "c", "a", 21)]


def test_a_sum_of_floats_keeps_small_terms_after_large_ones_have_left(
    cluster: phantom.Cluster, name: str
) -> None:
    amounts = [1e300, float("inf"), -1e18, 1e-9, 3e-9, 5e-9, 0.0]
    edges = {"src": [1] * 7, "dst": [2] * 7, "t": list(range(7)), "x": amounts}
    graph = cluster.load(name, edges, edge_columns=["t", "x"])
    job = graph.per_row({"s": "sum(x) OVER p"}, time="t", frames={"p": {"of": "pair", "window": 2}}, keep="t")
    assert [row[3] for row in rows_of(job)[5:]] == pytest.approx([4e-9, 8e-9], rel=1e-12, abs=0)


PAIR: dict[str, Any] = {"time": "ts", "frames": {"p": {"of": "pair"}}}


def test_an_overflow_fails_the_job_only_where_its_result_needs_the_value(small: phantom.Graph) -> None:
    reverse = PAIR | {"frames": {"p": {"of": "reverse"}}}
    for value in ["sum(big) OVER p", "max(big * 2) OVER p", "last(big * 2) OVER p"]:
        with pytest.raises(phantom.JobFailed, match="bad value `v`.*overflows"):
            small.per_row({"v": value}, **reverse).wait()
        small.per_row({"v": value}, rows_where="src = 1", **reverse).wait()
        small.per_row({"v": f"CASE WHEN src = 1 THEN {value} END"}, **reverse).wait()


MISTAKES: list[tuple[dict[str, Any], str]] = [
    ({"frames": {"p": {"of": "pair"}}}, "`frames` need `time`"),
    (PAIR | {"frames": {"p": {"of": "both"}}}, r"frames\.p\.of.*src_out"),
    (PAIR | {"frames": {"p": {"of": "pair", "window": -1}}}, r"frames\.p\.window.*0 or more"),
    (PAIR | {"frames": {"p": "pair"}}, r'frames\.p.*such as \{"of"'),
    (PAIR | {"frames": {str(it): {"of": "pair"} for it in range(9)}}, "`frames` may have 8"),
    ({"values": {str(it): "1" for it in range(33)}}, "`values` may have 32"),
    (PAIR | {"time": "note"}, "`time` must be an integer"),
    (PAIR | {"values": {"v": "count(*)"}}, "`v`.*needs OVER"),
    (PAIR | {"values": {"v": "count(*) OVER q"}}, "`v`.*no frame `q`.*`p`"),
    (PAIR | {"values": {"v": "count(*) OVER (ORDER BY ts)"}}, "`v`.*name of one of the job's `frames`"),
    (PAIR | {"values": {"v": "count(*) OVER p FILTER (WHERE big > 0)"}}, "`v`.*before OVER"),
    (PAIR | {"values": {"v": "sum(other.risk) OVER p"}}, "`v`.*move `other.risk` out"),
    (PAIR | {"values": {"v": "count(*) FILTER (WHERE self.risk > 0) OVER p"}}, "`v`.*move `self.risk` out"),
    (PAIR | {"values": {"v": "last(note) OVER p"}}, "`v`.*is text"),
    (PAIR | {"values": {"v": "sum(count(*) OVER p) OVER p"}}, "bad value `v`"),
    ({"values": {"v": "risk"}}, "no column `risk` for `values.v`.*`self.`"),
    ({"values": {"v": "other.nothing"}}, "`v`.*other.nothing"),
    ({"values": {"SRC": "1"}}, "`values`.*cannot name a column"),
    ({"keep": ["note"], "values": {"Note": "1"}}, "two columns called `Note`"),
    ({"keep": ["dst"]}, "`keep`.*cannot name a column"),
    ({"keep": ["risk"]}, "no column `risk` for `keep`"),
    ({"keep": "note"}, "keep"),
    ({"rows_where": "amount >"}, "`rows_where`"),
    ({"rows_where": "count(*) OVER p > 0"}, "`rows_where`"),
    ({"rows_where": "big * 2 > 0"}, "`rows_where`.*overflows"),
    ({"edge_where": "big * 2 > 0"}, "`edge_where`.*overflows"),
    ({"where": "id * 9223372036854775807 > 0"}, "overflows"),
    ({"sources": [1]}, "`sources`"),
    (
        {"time": "day", "frames": {"p": {"of": "pair", "window": 7}}, "values": {"v": "count(*) OVER p"}},
        "spell dates",
    ),
    ({"algorithm": "cc", "uses": {"r": "good"}}, "`uses`.*is of `rows`"),
]


def test_a_mistake_names_its_field_and_fails_only_its_own_job(small: phantom.Graph) -> None:
    jobs = [{"name": str(number), "algorithm": "rows"} | job for number, (job, _) in enumerate(MISTAKES)]
    batch = small.submit([*jobs, {"name": "good", "algorithm": "rows"}])
    for number, (_, clue) in enumerate(MISTAKES):
        with pytest.raises(phantom.JobFailed, match=clue):
            batch[str(number)].wait()
    assert batch["good"].to_arrow().num_rows == 5


def test_it_is_exported_whole_and_never_searched_or_joined(small: phantom.Graph, tmp_path: Path) -> None:
    line = {"name": "each", "algorithm": "rows", "keep": ["amount", "note"], "values": {"id": "other.risk"}}
    batch = small.submit([line, {"name": "parts", "algorithm": "cc"}])
    job = batch["each"]
    batch.export(tmp_path)
    exported = pq.read_table(tmp_path / "each")
    assert (tmp_path / "each/_SUCCESS").exists() and exported.schema.types == job.to_arrow().schema.types
    assert sorted((tuple(row.values()) for row in exported.to_pylist()), key=str) == rows_of(job)
    choices: list[Any] = [{"top": 1}, {"top": 10**7}, {"ids": [1]}, {"path_to": 1}, {"with_columns": "risk"}]
    for choice in choices:
        with pytest.raises(phantom.InvalidInput, match="a result of `rows`"):
            job.to_arrow(**choice)
    for choice in [{"join": True}, {"with_columns": "risk"}]:
        with pytest.raises(phantom.InvalidInput, match="a result of `rows`"):
            batch.export(tmp_path / "refused", **choice)
    with pytest.raises(phantom.InvalidInput, match="cannot be joined"):
        batch.to_arrow()
    assert batch.to_arrow("parts").num_rows == 3
    assert list(small.vertex(1, batch)["results"]) == ["parts"]


def test_its_estimate_grows_with_its_values(small: phantom.Graph) -> None:
    plain = {"name": "each", "algorithm": "rows"}
    wide = plain | PAIR | {"values": {f"v{it}": f"sum(amount + {it}) OVER p" for it in range(32)}}
    assert small.estimate([wide])["state_bytes"] > 10 * small.estimate([plain])["state_bytes"] > 0


def test_a_closed_column_stays_closed_and_a_result_is_its_users(
    cluster: phantom.LocalCluster, small: phantom.Graph
) -> None:
    remote = phantom.connect(cluster.dir, token=cluster.issue_token("payments-team"))
    cluster.grant(small.name, "payments-team", except_=["amount", "ts", "risk"])
    graph = remote.graph(small.name)
    counted: dict[str, Any] = {"time": "day", "frames": {"p": {"of": "pair"}}}
    attempts: list[Any] = [
        {"keep": "amount"},
        {"time": "ts"},
        {"rows_where": "other.risk > 0"},
        {"values": {"v": "self.risk"}},
        counted | {"values": {"v": "count(*) FILTER (WHERE amount > 2) OVER p"}},
    ]
    for attempt in attempts:
        with pytest.raises(phantom.PhantomError, match="has not been granted"):
            graph.per_row(**attempt)
    for attempt in [{"keep": "nothing"}, {"values": {"v": "other.nothing"}}]:
        with pytest.raises(phantom.JobFailed) as failure:
            graph.per_row(**attempt)
        assert not re.search("amount|risk", str(failure.value))
    own = graph.per_row(keep="note").wait()
    cluster.revoke(small.name, "payments-team")
    assert own.to_arrow().num_rows == 5
    with pytest.raises(phantom.PhantomError):
        remote.job(small.per_row(keep="amount").wait().id).to_arrow()
