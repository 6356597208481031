"""Expressions keep the vertices that DuckDB's do, in jobs and in `verify`."""

import json
import subprocess
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

import phantom
from phantom._command import binary


def check_filters(
    cluster: phantom.Cluster, name: str, folder: Path, vertices: pa.Table, filters: list[str]
) -> None:
    pq.write_table(vertices, folder / "vertices.parquet")
    (folder / "edges.csv").write_text("src,dst\n0,1\n")
    jobs = [{"name": f"j{number}", "algorithm": "cc", "where": text} for number, text in enumerate(filters)]
    (folder / "jobs.jsonl").write_text("\n".join(map(json.dumps, jobs)))

    def run(*words: str) -> None:
        subprocess.check_output([binary(), "--json", "--cluster", cluster.dir, *words], cwd=folder)

    tables = ["--edges", "edges.csv", "--vertices", "vertices.parquet"]
    run("load", name, *tables)
    run("submit", name, "jobs.jsonl", "--out", "out")
    peer = duckdb.connect()
    peer.sql("SET ieee_floating_point_ops = false")
    peer.sql(f"CREATE TABLE accounts AS FROM '{folder}/vertices.parquet'")
    for job in jobs:
        expected = peer.sql(f"SELECT id FROM accounts WHERE {job['where']} ORDER BY id").fetchall()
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
