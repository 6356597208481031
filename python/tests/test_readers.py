"""DuckDB and Spark read results as they are, and Phantom reads what they write."""

from pathlib import Path

import duckdb
import pytest
from pyspark.sql import SparkSession

import phantom

EDGES = "SELECT * FROM VALUES ('ann', 'bob'), ('bob', 'cy'), ('dee', 'cy') AS edges(src, dst)"
VERTICES = """
    SELECT * FROM VALUES ('ann', 0.25, DATE '2020-02-29', TIMESTAMP '2026-01-01 12:00:00', TRUE),
                         ('bob', 12.5, NULL, TIMESTAMP '2026-01-01 11:00:00', FALSE),
                         ('cy', NULL, DATE '1969-12-31', TIMESTAMP '2026-01-02 00:00:00', NULL)
    AS vertices(id, balance, opened, seen, verified)
"""
SHOWN = "id, distance, balance, CAST(opened AS STRING), verified"
EXPECTED = [
    ("ann", 0, 0.25, "2020-02-29", True),
    ("bob", 1, 12.5, None, False),
    ("cy", 2, None, "1969-12-31", None),
]


@pytest.fixture(scope="module")
def spark():
    builder = SparkSession.builder.master("local[1]")
    settings = {"driver.host": "127.0.0.1", "ui.enabled": "false", "sql.session.timeZone": "UTC"}
    session = builder.config(map={f"spark.{key}": value for key, value in settings.items()}).getOrCreate()
    yield session
    session.stop()


def run_jobs(cluster, name, folder):
    graph = cluster.load(name, folder / "edges", folder / "vertices")
    assert graph.cc(where="seen >= '2026-01-01 12:00'").to_arrow().num_rows == 2
    graph.bfs("ann").save(folder / "reached", with_columns=list(graph.columns))
    graph.pagerank().save(folder / "ranks")
    graph.kcore(9).save(folder / "empty")


def test_duckdb(cluster, name, tmp_path):
    for table, query in [("edges", EDGES), ("vertices", VERTICES)]:
        duckdb.sql(f"COPY ({query}) TO '{tmp_path / table}' (FORMAT parquet)")
    run_jobs(cluster, name, tmp_path)
    assert (
        duckdb.sql(f"SELECT {SHOWN} FROM '{tmp_path}/reached/*.parquet' ORDER BY id").fetchall() == EXPECTED
    )
    assert duckdb.sql(f"SELECT sum(rank) FROM '{tmp_path}/ranks/*.parquet'").fetchall() == [
        (pytest.approx(1),)
    ]
    assert duckdb.sql(f"SELECT id FROM '{tmp_path}/empty/*.parquet'").fetchall() == []


def test_spark(cluster, name, tmp_path, spark):
    for table, query in [("edges", EDGES), ("vertices", VERTICES)]:
        spark.sql(query).repartition(2).write.parquet(str(tmp_path / table))
    run_jobs(cluster, name, tmp_path)
    assert spark.sql(f"SELECT {SHOWN} FROM parquet.`{tmp_path}/reached` ORDER BY id").collect() == EXPECTED
    assert spark.sql(f"SELECT sum(rank) FROM parquet.`{tmp_path}/ranks`").first() == (pytest.approx(1),)
    assert spark.sql(f"SELECT id FROM parquet.`{tmp_path}/empty`").collect() == []


def test_sparks_lz4_pages_may_have_several_chunks(
    cluster: phantom.Cluster, spark: SparkSession, name: str, tmp_path: Path
) -> None:
    edges = spark.sql("SELECT sha2(string(id), 256) AS src, 'hub' AS dst FROM range(0, 10000, 1, 1)")
    edges.write.parquet(str(tmp_path / "edges"), compression="lz4")
    assert cluster.load(name, tmp_path / "edges").vertices == 10_001
