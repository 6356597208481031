"""A job's filter on a decimal keeps the vertices that DuckDB does, however many digits it has."""

import json
import subprocess
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from phantom._command import binary

AMOUNTS = [
    "9007199254740993",
    "9007199254740992",
    "0.999999999999999999",
    "1",
    "0.333333333333333333",
    "-0.1",
]
FILTERS = [
    "x = 9007199254740993",
    "x >= 1",
    "x BETWEEN -0.1 AND 0.333333333333333333",
    "x > 0.3333333333333333 AND x <> 1",
    "x IN (1, -0.10, 9007199254740992)",
    "x NOT IN (0.999999999999999999, 0.3333333333333333)",
    "cents < -0.09999999999999999999",
    "x = cents",
    "x < n",
    "x = ratio",
    "x = 1e0",
    "x IS NULL",
    # All parts of a BETWEEN or an IN take the widest type among them.
    "x BETWEEN 1 AND 1e1",
    "x IN (1, 5e0)",
    "risk BETWEEN 0.7 AND 1",
    "risk BETWEEN 0.7 AND ratio + 1",
    "risk IN (0.7, 1e0)",
    "x BETWEEN risk - 1 AND 0.9999999999",
    "0.7 NOT BETWEEN ratio AND risk",
]


def test_filters_and_verify_compare_decimals_exactly(cluster, name, tmp_path):
    cents = ["0", "0", "1", "1", "0.33", "-0.1", "0"]
    vertices = pa.table(
        {
            "id": range(7),
            "x": pa.array([*map(Decimal, AMOUNTS), None], pa.decimal128(38, 18)),
            "cents": pa.array(map(Decimal, cents), pa.decimal128(9, 2)),
            "n": [2**53 + 1, 2**53 + 1, 1, 1, 0, 0, 0],
            "ratio": [0.0, 0.0, 1.0, 1.0, 0.0, -0.1, 0.0],
            "risk": pa.array([0.7, 1, 0.7, 0.1, None, 0.8, 0.7], pa.float32()),
        }
    )
    pq.write_table(vertices, tmp_path / "vertices.parquet")
    (tmp_path / "edges.csv").write_text("src,dst\n0,1\n")
    jobs = [{"name": f"j{number}", "algorithm": "cc", "where": text} for number, text in enumerate(FILTERS)]
    (tmp_path / "jobs.jsonl").write_text("\n".join(map(json.dumps, jobs)))

    def run(*words):
        return subprocess.check_output([binary(), "--json", "--cluster", cluster.dir, *words], cwd=tmp_path)

    tables = ["--edges", "edges.csv", "--vertices", "vertices.parquet"]
    graph = json.loads(run("load", name, *tables))
    assert [column["name"] for column in graph["columns"]] == ["x", "cents", "n", "ratio", "risk"]
    run("submit", name, "jobs.jsonl", "--out", "out")
    for job in jobs:
        expected = duckdb.sql(f"SELECT id FROM vertices WHERE {job['where']} ORDER BY id").fetchall()
        kept = pq.read_table(tmp_path / "out" / job["name"] / "result.parquet")["id"].to_pylist()
        assert sorted(kept) == [row[0] for row in expected], job["where"]
    run("verify", "jobs.jsonl", *tables, "--results", "out")
