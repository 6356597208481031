"""Questions about one account have DuckDB's answers: with timelines, without, and when a node fails."""

import os
import signal
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import pytest

import phantom

KEPT = ["amount", "ts", "day", "tick", "kind"]
HUB = 0
SHOWN = "src, dst, amount, epoch_us(ts) AS ts, day, tick, kind"


class Ledger:
    """A snapshot of two segments, and the same tables in DuckDB."""

    def __init__(
        self, cluster: phantom.LocalCluster, folder: Path, has_string_ids: bool, kept: list[str] = KEPT
    ) -> None:
        self.cluster = cluster
        self.has_string_ids = has_string_ids
        self.db = duckdb.connect()
        self.db.sql("SET TimeZone = 'UTC'")
        name = "'a,' || {}" if has_string_ids else "{} - 20"
        # Every time is another, but every seventh payment is there twice. The hub receives a quarter.
        self.db.sql(f"""CREATE TABLE input AS SELECT
            {name.format("(hash(i % 9000) % 3000 // (1 + i % 9000 % 5))::BIGINT")} AS src,
            {name.format("if(i % 4 = 0, 0, hash(i % 9000 + 1) % 3000 // 7)::BIGINT")} AS dst,
            (hash(i + 2) % 50000)::DOUBLE / 100 AS amount,
            CASE WHEN i % 13 > 0 THEN TIMESTAMP '2026-03-01' + to_seconds(i * 7919 % 300007) END AS ts,
            CASE WHEN i % 11 > 0 THEN DATE '2026-03-01' + (i % 30)::INT END AS day,
            [NULL, -9223372036854775808, NULL, NULL, NULL, NULL, NULL][1 + i % 7]::BIGINT AS tick,
            ['card', 'wire', NULL][1 + i % 3] AS kind,
            md5(i::TEXT) || md5('i' || i) AS memo,
            i // 100000 AS file
        FROM range(300000) AS numbers(i), range(2) AS copies(copy) WHERE copy = 0 OR i % 7 = 0""")
        self.db.sql(f"""CREATE TABLE accounts AS SELECT {name.format("i")} AS id,
            if(i % 5 > 0, (i % 100)::DOUBLE / 100, NULL) AS risk, '<b>' || i AS holder, i % 2 = 0 AS open,
            DATE '2020-01-01' + i::INT AS since, (9007199254740993.01 + i)::DECIMAL(20, 2) AS balance
        FROM range(2, 3100) AS numbers(i)""")
        self.db.sql(f"COPY accounts TO '{folder}/accounts.parquet'")
        self.db.sql("CREATE TABLE stored AS FROM input")
        (folder / "days").mkdir()
        for file in range(3):
            self.db.sql(f"COPY (FROM input WHERE file = {file}) TO '{folder}/days/{file}.parquet'")
            if file > 0:
                like = "night-1" if file > 1 else None
                tables = folder / "days", folder / "accounts.parquet"
                self.graph = cluster.load(f"night-{file}", *tables, edge_columns=kept, like=like)
        assert self.graph.reused["input_bytes"] > 0

    def id(self, number: int) -> int | str:
        return f"a,{number}" if self.has_string_ids else number - 20

    def passing(self, account: int | str, where: str | None, direction: str | None) -> str:
        ends = {"out": "src", "in": "dst"}.get(direction or "", "src, dst")
        return f"FROM stored WHERE {account!r} IN ({ends}) AND ({where or 'true'})"

    def check_latest(
        self, numbers: list[int], count: int, column: str, where: str | None = None, direction: Any = None
    ) -> None:
        accounts = [self.id(number) for number in numbers]
        found = self.graph.edges_at(
            accounts, latest=count, time=column, edge_where=where, direction=direction, limit=10**6
        )
        found = found.select(["src", "dst", *KEPT]).set_column(3, "ts", found["ts"].cast(pa.int64()))
        got = Counter(zip(*found.to_pydict().values(), strict=True))
        at = found.column_names.index(column)
        # A vertex must pick its rows that are later than its last, and may pick any of that one's time.
        certain: Counter[Any] = Counter()
        allowed: Counter[Any] = Counter()
        spare = 0
        for account in accounts:
            query = (
                f"SELECT {SHOWN} {self.passing(account, where, direction)} ORDER BY {column} DESC NULLS LAST"
            )
            rows = self.db.sql(query).fetchall()
            picked = rows[:count]
            later = Counter(row for row in picked if row[at] != picked[-1][at])
            tied = Counter(row for row in rows if picked and row[at] == picked[-1][at])
            assert (got & tied).total() >= len(picked) - later.total(), query
            certain |= later
            allowed |= later + tied
            spare += len(picked) - later.total()
        question = (numbers, count, column, where, direction)
        assert certain <= got <= allowed, question
        assert got.total() <= certain.total() + spare, question

    def check_all_latest(self) -> None:
        neighbours = [HUB, 1, 2, 3, 57, 399, 2999, 3050, 123456]
        for column in ["ts", "day", "tick"]:
            self.check_latest([HUB], 25, column)
            self.check_latest(neighbours, 40, column, "kind = 'wire' AND amount > 20")
            self.check_latest(list(range(60)), 400, column)
        self.check_latest(neighbours, 10, "ts", "ts < '2026-03-02' OR ts IS NULL")
        self.check_latest(neighbours, 10, "ts", "ts < '2026-03-01 00:10:00'")
        self.check_latest(neighbours, 3, "ts", "src < dst AND amount > 300")
        self.check_latest([HUB], 5, "ts", f"src = {self.id(HUB)!r}")
        self.check_latest(neighbours, 7, "ts", direction="out")
        self.check_latest(neighbours, 7, "day", direction="in")
        self.check_latest(neighbours, 0, "ts")
        # These take several pages.
        self.check_latest([HUB, 1, 2], 60_000, "day")

    def have_timelines(self) -> list[bool]:
        logs = (self.cluster.dir / "logs").glob("node*.log")
        return ["timelines are built" in log.read_text() for log in logs]


@pytest.fixture(scope="module", params=[False, True], ids=["integers", "strings"])
def ledger(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ledger]:
    with phantom.local(nodes=4, threads=1, memory="1GiB") as cluster:
        yield Ledger(cluster, tmp_path_factory.mktemp("ledger"), request.param)


@pytest.fixture(scope="module")
def night(ledger: Ledger) -> phantom.Batch:
    values = {"paid": "sum(amount)", "n": "count(*)", "last": "max(ts)", "owed": "sum(other.balance)"}
    values |= {"card": "max(amount) FILTER (WHERE kind = 'card' AND amount > 490)"}
    jobs = [
        {"name": "ranks", "algorithm": "pagerank"},
        {"name": "near", "algorithm": "bfs", "sources": [ledger.id(57)], "max_depth": 2, "paths": True},
        {"name": "dense", "algorithm": "kcore", "k": 4},
        {"name": "pieces", "algorithm": "scc"},
        {"name": "totals", "algorithm": "aggregate", "values": values},
        {"name": "wrong", "algorithm": "bfs", "sources": [ledger.id(777_777)]},
    ]
    batch = ledger.graph.submit(jobs)
    with pytest.raises(phantom.JobFailed):
        batch.wait()
    return batch


def check_vertices(ledger: Ledger, night: phantom.Batch) -> None:
    results = {name: night[name].to_arrow() for name in night if name != "wrong"}
    columns = "risk, holder, open, since::TEXT AS since, balance::TEXT AS balance"
    lacking: Counter[bool] = Counter()
    for account in map(ledger.id, [HUB, 2, 5, 57, 399, 2500, 3050]):
        vertex = ledger.graph.vertex(account, night)
        properties = ledger.db.sql(f"SELECT {columns} FROM accounts WHERE id = {account!r}")
        values = next(iter(properties.fetchall()), [None] * 5)
        assert vertex["id"] == account
        assert vertex["properties"] == dict(zip(properties.columns, values, strict=True))
        assert ledger.graph.vertex(account) == vertex | {"results": {}}
        assert vertex["results"].keys() == results.keys()
        for name, result in results.items():
            shown = "* REPLACE (last::TIMESTAMP::TEXT AS last, rtrim(owed::TEXT, '0') AS owed)"
            ledger.db.register("result", result)
            query = f"SELECT {shown if name == 'totals' else '*'} FROM result WHERE id = {account!r}"
            rows = ledger.db.sql(query).to_arrow_table().to_pylist()
            assert vertex["results"][name] == (rows[0] if rows else None), name
            lacking[not rows] += 1
    assert lacking[True] and lacking[False]


def check_leading(ledger: Ledger, night: phantom.Batch) -> None:
    for name in ["near", "totals", "pieces", "dense"]:
        result = night[name].to_arrow()
        ledger.db.register("result", result)
        # The client picks more than the nodes will.
        for column, count in [(column, count) for column in result.column_names for count in [20, 10_001]]:
            expected = ledger.db.sql(
                f"SELECT id FROM result ORDER BY {column} DESC NULLS LAST, id LIMIT {count}"
            )
            got = night[name].to_arrow(top=count, by=column)["id"].to_pylist()
            assert got == [account for (account,) in expected.fetchall()], (name, column, count)


def test_the_latest_rows_are_duckdbs_once_timelines_are_built(ledger: Ledger) -> None:
    ledger.check_latest([HUB, 1], 25, "ts")
    while ledger.have_timelines() != [True] * 4:
        ledger.graph.edges_at(ledger.id(3050))
        time.sleep(0.2)
    ledger.check_all_latest()


def test_the_latest_rows_are_duckdbs_where_timelines_never_fit(tmp_path: Path) -> None:
    with phantom.local(nodes=2, threads=1, memory="96MiB") as cluster:
        ledger = Ledger(cluster, tmp_path, has_string_ids=True, kept=[*KEPT, "memo"])
        ledger.check_all_latest()
        assert not any(ledger.have_timelines())


def test_a_vertex_has_its_properties_and_its_row_in_each_result(ledger: Ledger, night: phantom.Batch) -> None:
    check_vertices(ledger, night)
    with pytest.raises(phantom.NotFound, match="has no vertex"):
        ledger.graph.vertex(ledger.id(123456))
    with pytest.raises(phantom.NotFound, match="batch"):
        ledger.graph.vertex(ledger.id(5), 999_999)


def test_a_vertex_is_looked_up_by_its_id_in_the_results_of_another_snapshot(ledger: Ledger) -> None:
    one, other, absent = map(ledger.id, [5, 3, 9])
    earlier = ledger.cluster.load("earlier", {"src": [one], "dst": [other]})
    batch = earlier.submit([{"name": "pieces", "algorithm": "cc"}]).wait()
    earlier.remove()
    assert ledger.graph.vertex(one, batch)["results"] == {"pieces": {"id": one, "component": other}}
    assert ledger.graph.vertex(absent, batch)["results"] == {"pieces": None}

    ends: dict[str, Any] = (
        {"src": [5], "dst": [3]} if ledger.has_string_ids else {"src": ["-15"], "dst": ["x"]}
    )
    batch = ledger.cluster.load("unlike", ends).submit([{"name": "pieces", "algorithm": "cc"}]).wait()
    with pytest.raises(phantom.InvalidInput, match="another type"):
        ledger.graph.vertex(one, batch)


def test_the_top_rows_by_any_column_are_duckdbs(ledger: Ledger, night: phantom.Batch, tmp_path: Path) -> None:
    check_leading(ledger, night)
    for count in [5, 10_001]:
        with pytest.raises(phantom.InvalidInput, match="no column `risk`; it has id, rank"):
            night["ranks"].to_arrow(top=count, by="risk")
    with pytest.raises(phantom.InvalidInput, match="needs `top`"):
        night["ranks"].to_arrow(by="rank")
    with pytest.MonkeyPatch.context() as patch:
        patch.delenv("PHANTOM_REPLACE")
        night["totals"].save(tmp_path, top=5, by="n")
        with pytest.raises(phantom.PhantomError, match="replace"):
            night["totals"].save(tmp_path, top=5, by="paid")


def test_a_wrong_question_for_the_latest_rows_says_what_is_wrong(ledger: Ledger) -> None:
    hub = ledger.id(HUB)
    wrong: list[tuple[dict[str, Any], str]] = [
        ({"latest": 5}, "time"),
        ({"time": "ts"}, "latest"),
        ({"latest": 5, "time": "amount"}, "`amount` is float"),
        ({"latest": 5, "time": "src"}, "`src` is"),
        ({"latest": 5, "time": "when"}, "no column `when`"),
        ({"latest": 5, "time": "ts", "direction": "up"}, "`out`, `in`, `both`"),
        ({"latest": 50, "time": "ts", "limit": 49}, "there are 50 rows"),
    ]
    for arguments, complaint in wrong:
        with pytest.raises(phantom.PhantomError, match=complaint):
            ledger.graph.edges_at(hub, **arguments)
    assert ledger.graph.edges_at(hub, latest=50, time="ts", limit=50).num_rows == 50


def test_a_grantee_sees_no_closed_column_and_only_her_own_results(
    ledger: Ledger, night: phantom.Batch
) -> None:
    cluster, account = ledger.cluster, ledger.id(57)
    url = cluster.status()["coordinators"][0]["url"]
    ann = phantom.connect(url, token=cluster.issue_token("ann"))
    cluster.grant("night-2", "ann", except_=["balance", "holder", "ts"])
    graph = ann.graph("night-2")
    shared = ledger.graph.submit(
        {"name": user, "user": user, "algorithm": "cc"} for user in ["ann", "bob"]
    ).wait()
    vertex = graph.vertex(account, shared.id)
    assert (set(vertex["properties"]), set(vertex["results"])) == ({"risk", "open", "since"}, {"ann"})
    assert graph.vertex(account, night.id)["results"] == {}
    assert "ts" not in graph.edges_at(account, latest=3, time="day").column_names
    for spelling in ["ts", '"ts"', "TS"]:
        with pytest.raises(phantom.Forbidden, match="has not been granted"):
            graph.edges_at(account, latest=3, time=spelling)
    cluster.revoke("night-2", "ann")
    with pytest.raises(phantom.NotFound, match="no snapshot"):
        graph.vertex(account, shared.id)


def test_the_answers_are_the_same_with_one_node_frozen_and_then_dead(
    ledger: Ledger, night: phantom.Batch
) -> None:
    """It comes last, since the cluster is then one node short."""
    pid = ledger.cluster.status()["nodes"][1]["pid"]
    before = [ledger.graph.vertex(ledger.id(number), night) for number in range(4)]
    os.kill(pid, signal.SIGSTOP)
    try:
        assert [ledger.graph.vertex(ledger.id(number), night) for number in range(4)] == before
        ledger.check_latest([HUB, 1, 2, 57], 25, "ts")
    finally:
        os.kill(pid, signal.SIGKILL)
    check_vertices(ledger, night)
    ledger.check_all_latest()
    check_leading(ledger, night)
