"""A spec gives the graph that DuckDB makes of the same tables with a union and a join."""

from pathlib import Path

import duckdb
import pandas as pd
import pytest

import phantom

SPEC = """
edge_columns = ["type", "amount"]

[[edges]]
path = "payments.parquet"
type = "payment"
src = "payer"
dst = "payee"
where = "day >= '2026-03-02'"

[[edges]]
path = "logins.csv"
type = "login"
src = "account"
dst = "device"
dst_prefix = "device:"

[[vertices]]
path = "accounts.parquet"

[[vertices]]
path = "watchlist.csv"
id = "account"

[[vertices]]
path = "devices.csv"
prefix = "device:"
"""
TABLES = {
    "payments.parquet": """SELECT n % 900 AS payer, 900 + n % 77 AS payee, n / 4 AS amount,
                           DATE '2026-03-01' + (n % 3)::INT AS day FROM range(5000) t(n)""",
    "logins.csv": "SELECT n AS account, n % 40 AS device FROM range(300) t(n)",
    "accounts.parquet": """SELECT n AS id, repeat('x', 200) || n AS name, if(n % 2 = 0, n, NULL) AS risk
                           FROM range(200000) t(n)""",
    "watchlist.csv": """SELECT n AS account, 'case ' || n AS reason, if(n % 2 = 1, -n, NULL) AS risk
                        FROM range(0, 200100, 7) t(n)""",
    "devices.csv": "SELECT n AS id, 'phone' AS name, NULL AS risk FROM range(50) t(n)",
}


def write(folder: Path, spec: str = SPEC, **changed: str) -> Path:
    for name, query in TABLES.items():
        duckdb.sql(f"COPY ({changed.get(Path(name).stem, query)}) TO '{folder / name}'")
    (folder / "graph.toml").write_text(spec)
    return folder / "graph.toml"


def test_edge_tables_are_united_and_vertex_tables_joined(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    earlier = cluster.load(f"{name}-0", spec=write(tmp_path, SPEC.replace("03-02", "03-03")))
    (tmp_path / "graph.toml").write_text(SPEC)
    graph = cluster.load(name, spec=tmp_path / "graph.toml", like=earlier)
    tables = ", ".join(f"{Path(file).stem} AS ({query})" for file, query in TABLES.items())
    expected = duckdb.sql(
        f"""WITH {tables},
            edges AS (SELECT payer::TEXT AS id, 'payment' AS type, amount
                      FROM payments WHERE day >= '2026-03-02'
                      UNION ALL SELECT account::TEXT, 'login', NULL FROM logins),
            totals AS (SELECT id, sum(amount) AS paid, sum((type = 'login')::INT)::BIGINT AS logins
                       FROM edges GROUP BY id),
            vertices AS (SELECT coalesce(id, account)::TEXT AS id, name,
                                coalesce(a.risk, w.risk) AS risk, reason
                         FROM accounts a FULL JOIN watchlist w ON id = account
                         UNION ALL SELECT 'device:' || id, name, NULL, NULL FROM devices)
            SELECT id, logins, paid, name, risk, reason
            FROM vertices LEFT JOIN totals USING (id) ORDER BY id"""
    ).fetchall()
    job = graph.aggregate({"logins": "sum(type = 'login')", "paid": "sum(amount)"}, direction="out")
    rows = job.to_arrow(with_columns=["name", "risk", "reason"]).sort_by("id").to_pylist()
    assert [tuple(row.values()) for row in rows] == expected


@pytest.mark.parametrize(
    ("spec", "watchlist", "clue"),
    [
        (SPEC, "SELECT 4 AS account, 1 AS risk", "4.* has a value of `risk` in another table"),
        (SPEC, "SELECT 5 AS account FROM range(2)", "5.* is repeated"),
        (SPEC, "SELECT 5 AS account, 'high' AS risk", "`risk` is text here, but integer in"),
        (SPEC.replace('"amount"', '"sum"'), "SELECT 5 AS account", "no column `sum`"),
        (SPEC.replace("dst_prefix", "dts_prefix"), "SELECT 5 AS account", "dts_prefix"),
    ],
    ids=["two values", "repeated id", "two types", "unknown column", "unknown key"],
)
def test_tables_that_contradict_each_other_are_refused(
    cluster: phantom.Cluster, name: str, tmp_path: Path, spec: str, watchlist: str, clue: str
) -> None:
    with pytest.raises(phantom.PhantomError, match=clue):
        cluster.load(name, spec=write(tmp_path, spec, watchlist=watchlist))


def test_periods_of_two_lengths_are_refused(cluster: phantom.Cluster, name: str, tmp_path: Path) -> None:
    for period in ["2026-01", "1990-01-05"]:
        pd.DataFrame({"src": [1], "dst": [2], "paid": [pd.Period(period)]}).to_parquet(tmp_path / period)
    with pytest.raises(phantom.InvalidInput, match="counts periods of M here, but periods of D"):
        cluster.load(name, tmp_path, edge_columns=["paid"])
