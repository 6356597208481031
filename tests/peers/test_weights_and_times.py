"""The reference's weights and times, checked against SciPy and DuckDB.

DuckDB lists every path in time order, and each answer is then read off the definition.
"""

import json
import subprocess
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scipy.sparse.csgraph import csgraph_from_dense, dijkstra

ACCOUNTS = 60
Job = dict[str, Any]


def write_input(folder: Path, seed: int) -> None:
    draw = np.random.default_rng(seed)
    rows = 260
    ticks = draw.integers(0, 25, rows)
    missing = draw.random(rows) < 0.05
    edges = {
        "src": (draw.random(rows) ** 1.5 * ACCOUNTS).astype("int64"),
        "dst": (draw.random(rows) ** 1.5 * ACCOUNTS).astype("int64"),
        "amount": draw.integers(0, 40, rows) / 4,
        "tick": pa.array(ticks - 9, mask=missing),
        "day": pa.array(ticks.astype("datetime64[D]"), mask=missing),
        "ts": pa.array(ticks * 1_000_000, pa.timestamp("us"), mask=missing),
    }
    pq.write_table(pa.table(edges), folder / "edges.parquet")
    pq.write_table(pa.table({"id": np.arange(ACCOUNTS)}), folder / "vertices.parquet")


def sssp(db: duckdb.DuckDBPyConnection, job: Job) -> pa.Table:
    matrix = np.full((ACCOUNTS, ACCOUNTS), np.inf)
    for src, dst, weight in db.sql(f"SELECT src, dst, min({job['weight']}) FROM e GROUP BY ALL").fetchall():
        matrix[src, dst] = weight
    distance = dijkstra(csgraph_from_dense(matrix, null_value=np.inf), indices=job["sources"], min_only=True)
    reached = np.flatnonzero(np.isfinite(distance))
    table = pa.table({"id": reached, "distance": distance[reached]})
    if not job.get("paths"):
        return table
    is_shortest = np.isfinite(matrix) & (distance[:, None] + matrix == distance)
    hops = dijkstra(is_shortest, indices=job["sources"], min_only=True, unweighted=True)
    is_parent = is_shortest & (hops[:, None] + 1 == hops)
    parents = pa.array(is_parent.argmax(axis=0)[reached], mask=hops[reached] == 0)
    return table.append_column("parent", parents)


def temporal_reach(db: duckdb.DuckDBPyConnection, job: Job) -> pa.Table:
    is_back = job.get("direction") == "in"
    near, far, later, best = ("dst", "src", "<", "max") if is_back else ("src", "dst", ">", "min")
    time, sources = job["time"], job["sources"]
    goes_on = f"NOT ({job.get('stop_where', 'false')})"
    table = db.sql(f"""
        WITH RECURSIVE paths(id, time, depth) AS (
            SELECT {far}, {time}, 1 FROM e WHERE {near} IN {sources} AND {time} IS NOT NULL
            UNION SELECT {far}, {time}, depth + 1 FROM paths JOIN e ON {near} = id
            WHERE {time} {later}{"=" * job.get("ties", False)} time AND {goes_on}
                AND depth < {job.get("max_depth", ACCOUNTS)}),
        reached AS (
            SELECT id, {best}(time) AS time FROM paths WHERE id NOT IN {sources} GROUP BY id
            UNION SELECT unnest({sources}), NULL)
        SELECT id, time, (
            SELECT min(id) FROM reached JOIN e ON {near} = id
            WHERE {far} = child.id AND {time} = child.time
                AND (time IS NULL OR child.time {later} time AND {goes_on})) AS parent
        FROM reached child""").to_arrow_table()
    return table if job.get("paths") else table.drop_columns("parent")


def cycles(db: duckdb.DuckDBPyConnection, job: Job) -> pa.Table:
    time = "epoch(ts)" if job["time"] == "ts" else job["time"]
    member = "unnest(vertices)" if job.get("members") else "source"
    origin = ", source AS origin" if job.get("members") else ""
    return db.sql(f"""
        WITH RECURSIVE paths(source, vertices, first, last) AS (
            SELECT src, [dst], {time}, {time} FROM e WHERE src IN {job.get("sources", [*range(ACCOUNTS)])}
            UNION SELECT source, vertices || [dst], first, {time} FROM paths JOIN e ON src = vertices[-1]
            WHERE {time} >{"=" * job.get("ties", False)} last AND {time} - first <= {job.get("window", 99)}
                AND len(vertices) < {job["max_length"]}),
        shortest AS (
            FROM paths WHERE vertices[-1] = source
            QUALIFY len(vertices) = min(len(vertices)) OVER (PARTITION BY source))
        SELECT DISTINCT ON (id) id, length {origin}
        FROM (SELECT {member} AS id, len(vertices) AS length, source FROM shortest)
        ORDER BY id, length, source""").to_arrow_table()


def jobs() -> list[Job]:
    plain: list[Job] = [
        {"algorithm": "sssp", "sources": [3, 40], "weight": "amount * 3"},
        {"algorithm": "sssp", "sources": [3, 40], "weight": "amount * 4 % 2", "paths": True},
    ]
    for time in ["tick", "day", "ts"]:
        reach = {"algorithm": "temporal_reach", "sources": [1, 8], "time": time}
        rings = {"algorithm": "cycles", "time": time}
        plain += [
            reach | {"paths": True, "max_depth": 2},
            reach | {"paths": True, "direction": "in", "stop_where": "id BETWEEN 5 AND 12"},
            reach | {"ties": True},
            rings | {"max_length": 5, "window": 11},
            rings | {"max_length": 6, "window": 7, "ties": True, "members": True},
            rings | {"max_length": 6, "sources": [*range(0, ACCOUNTS, 3)], "members": True},
        ]
    filtered = [job | {"where": "id <> 2", "edge_where": "amount > 0.5"} for job in plain]
    return [job | {"name": f"j{number}"} for number, job in enumerate(plain + filtered)]


@pytest.mark.parametrize("seed", range(3))
def test_verify_accepts_the_peers_answers_and_no_others(binary: Path, tmp_path: Path, seed: int) -> None:
    write_input(tmp_path, seed)
    db = duckdb.connect()
    answers = {}
    for job in jobs():
        kept = f"(SELECT id FROM '{tmp_path}/vertices.parquet' WHERE {job.get('where', 'true')})"
        db.sql(f"""CREATE OR REPLACE TABLE e AS FROM '{tmp_path}/edges.parquet'
            WHERE src <> dst AND src IN {kept} AND dst IN {kept} AND {job.get("edge_where", "true")}""")
        solve = {"sssp": sssp, "temporal_reach": temporal_reach, "cycles": cycles}[job["algorithm"]]
        answers[job["name"]] = solve(db, job)

    def verify(job: Job, answer: pa.Table) -> subprocess.CompletedProcess[str]:
        (tmp_path / "jobs.jsonl").write_text(json.dumps(job))
        (tmp_path / job["name"]).mkdir(exist_ok=True)
        pq.write_table(answer, tmp_path / job["name"] / "0.parquet")
        flags = "--edges edges.parquet --vertices vertices.parquet --edge-columns amount,tick,day,ts"
        command = [str(binary), "verify", "jobs.jsonl", "--results", ".", *flags.split()]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)

    for job in jobs():
        answer = answers[job["name"]]
        run = verify(job, answer)
        assert run.returncode == 0, (job, run.stdout, run.stderr)
        assert verify(job, answer[1:]).returncode != 0, job
