"""A snapshot's stored rows are those that DuckDB finds in its input."""

from collections import Counter
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import phantom

KEPT = ["amount", "ts", "day", "kind", "urgent", "exact", "tag"]
FILTERS = [
    None,
    "amount >= 250.5 AND ts < '2026-03-02 03:00:00'",
    "kind = 'wire' OR urgent IS NULL",
    "exact > 9007199254740992.5 AND src < dst",
]


def payments(path: Path, string_ids: bool) -> str:
    """Writes rows with a hub, repeats, self-loops and NULLs, and returns how DuckDB reads them."""
    cast = "'a,' || {}" if string_ids else "{} - 20"
    duckdb.sql(f"""COPY (SELECT
        {cast.format("(CASE WHEN i % 4 = 0 THEN 0 ELSE (hash(i) % 400)::BIGINT END)")} AS src,
        {cast.format("(hash(i + 1) % 400 // (1 + i % 9))::BIGINT")} AS dst,
        CASE WHEN i % 13 > 0 THEN (hash(i + 2) % 50000)::DOUBLE / 100 END AS amount,
        TIMESTAMP '2026-03-01' + to_microseconds(i * 1234567) AS ts,
        DATE '2026-03-01' + (i % 30)::INT AS day,
        ['card', 'wire', NULL][1 + i % 3] AS kind,
        [true, false, NULL][1 + i % 5 % 3] AS urgent,
        (9007199254740992 + i % 2)::DECIMAL(20, 2) AS exact,
        encode(i::TEXT) AS tag,
        i AS unused
    FROM range(200000) AS numbers(i)) TO '{path}'""")
    return f"read_parquet('{path}')"


def rows(table: pa.Table) -> Counter[tuple[object, ...]]:
    naive = table["ts"].cast(pa.timestamp("us"))
    return Counter(
        zip(
            *(naive.to_pylist() if n == "ts" else table[n].to_pylist() for n in table.column_names),
            strict=True,
        )
    )


@pytest.mark.parametrize("string_ids", [False, True])
@pytest.mark.parametrize("undirected", [False, True])
def test_the_rows_at_and_among_vertices_are_duckdbs(
    cluster: phantom.Cluster, name: str, tmp_path: Path, string_ids: bool, undirected: bool
) -> None:
    table = payments(tmp_path / "payments.parquet", string_ids)
    graph = cluster.load(
        name,
        tmp_path / "payments.parquet",
        edge_columns=KEPT,
        undirected=undirected,
        edge_where="unused >= 999",
    )
    loaded = f"SELECT src, dst, {', '.join(KEPT)} FROM {table} WHERE unused >= 999"
    if undirected:
        loaded += f" UNION ALL SELECT dst, src, {', '.join(KEPT)} FROM ({loaded})"
    [counts] = duckdb.sql(
        f"SELECT count(*), count(DISTINCT (src, dst)) FILTER (src <> dst) FROM ({loaded})"
    ).fetchall()
    assert (graph.rows, graph.edges) == counts
    assert list(graph.edge_columns) == KEPT

    ids = [f"a,{n}" if string_ids else n - 20 for n in [0, 1, 2, 57, 399, 123456]]
    listed = ", ".join(map(repr, ids))
    for query, join in [(graph.edges_among, "AND"), (graph.edges_at, "OR")]:
        for where in FILTERS:
            wanted = f"(src IN ({listed}) {join} dst IN ({listed})) AND ({where or 'true'})"
            found = duckdb.sql(f"FROM ({loaded}) WHERE {wanted}")
            expected = rows(pa.table(found))
            assert expected
            assert rows(query(ids, edge_where=where, limit=10**6)) == expected, (join, where)


def test_without_edge_columns_a_pair_is_one_row(cluster: phantom.Cluster, name: str) -> None:
    graph = cluster.load(name, {"src": [1, 1, 2, 3, 3], "dst": [2, 2, 1, 3, 1], "amount": [1, 2, 3, 4, 5]})
    assert graph.rows == 3
    assert sorted(graph.edges_among([1, 2]).to_pylist(), key=str) == [
        {"src": 1, "dst": 2},
        {"src": 2, "dst": 1},
    ]
    assert graph.edges_at(99).num_rows == 0
    with pytest.raises(phantom.InvalidInput, match="edge_columns="):
        graph.edges_at(1, edge_where="amount > 1")
    with pytest.raises(phantom.PhantomError, match="there are 3 rows"):
        graph.edges_at(1, limit=2)


def test_wide_rows_come_in_pages(cluster: phantom.Cluster, name: str) -> None:
    notes = [f"{row:x<300000}" if row % 2 else str(row) for row in range(80)]
    graph = cluster.load(
        name,
        {"src": [0] * 80, "dst": [1 + row % 20 for row in range(80)], "note": notes},
        edge_columns="note",
    )
    assert sorted(graph.edges_at(list(range(21)))["note"].to_pylist()) == sorted(notes)


@pytest.mark.parametrize(
    ("columns", "complaint"),
    [
        (["amuont"], "has `amount`"),
        (["src"], "holds ids"),
        (["amount"] * 2, "twice"),
        (["tags"], "cannot be held"),
    ],
)
def test_edge_columns_that_cannot_be_kept_are_refused(
    cluster: phantom.Cluster, name: str, columns: list[str], complaint: str
) -> None:
    with pytest.raises(phantom.InvalidInput, match=complaint):
        cluster.load(name, {"src": [1], "dst": [2], "amount": [1.5], "tags": [[1]]}, edge_columns=columns)


def test_the_next_night_has_another_day_and_new_accounts(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    nights = [
        phantom.generate(tmp_path / str(n), edges=90_000, amounts=True, string_ids=True, night=n)
        for n in (3, 4)
    ]
    first, second = (f"read_parquet('{night.edges}/*')" for night in nights)
    days = duckdb.sql(f"SELECT DISTINCT epoch(ts)::BIGINT // 86400 FROM (FROM {second} EXCEPT FROM {first})")
    assert len(days.fetchall()) == 1
    accounts = [set(pq.read_table(night.vertices)["id"].to_pylist()) for night in nights]
    assert 0 < len(accounts[1] - accounts[0]) < len(accounts[1]) / 100
    graph = cluster.load(name, nights[1].edges, nights[1].vertices, edge_columns=["amount", "ts"])
    graph.submit(nights[1].jobs).wait()


def test_jobs_follow_only_the_rows_that_pass_and_ranks_follow_the_money(
    cluster: phantom.Cluster, name: str
) -> None:
    payments = pa.table({"src": [1, 1, 1, 2, 3], "dst": [2, 2, 3, 1, 1], "amount": [10, 20, 10, 50, 1]})
    graph = cluster.load(name, payments, edge_columns=["amount"])

    def column(job: phantom.Job, name: str) -> list[float]:
        return list(job.to_arrow().sort_by("id")[name].to_pylist())

    assert column(graph.cc(edge_where="amount > 10"), "component") == [1, 1, 3]
    assert column(graph.scc(edge_where="amount < 50"), "component") == [1, 2, 1]
    ranks = graph.pagerank(weight="amount", sources=[1], damping=0.5, iterations=1)
    assert column(ranks, "rank") == pytest.approx([0.5, 0.375, 0.125])
