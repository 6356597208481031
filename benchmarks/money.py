"""Times the jobs that read weights and times, and DuckDB on the same reach in time order.

    python benchmarks/money.py DATA BINARY [--nodes 1] [--threads 4] [--only sssp,reach]

DATA is what `phantom generate --amounts` wrote. Phantom's time is that of `submit --wait`, which
decodes the stored rows and stores the result. DuckDB's table and its result are in memory.
Their answers are compared. Each cell has every run, as seconds and then core-seconds.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path
from typing import Any

import duckdb
from per_algorithm import Cluster, cpu_seconds, peak_mebibytes

RUNS = 4


def jobs(source: int) -> dict[str, dict[str, Any]]:
    reach = {"algorithm": "temporal_reach", "sources": [source], "time": "ts"}
    rings = {"algorithm": "cycles", "max_length": 5, "time": "ts", "window": 86_400}
    return {
        "reach": reach,
        "parents": reach | {"paths": True},
        "sssp": {"algorithm": "sssp", "sources": [source], "weight": "amount"},
        "large-rings": rings | {"edge_where": "amount > 200", "members": True},
        "rings": rings,
        "leiden": {"algorithm": "leiden", "weight": "amount"},
    }


def reach_in_duckdb(db: duckdb.DuckDBPyConnection, source: int) -> None:
    db.sql(
        f"CREATE OR REPLACE TABLE reached AS SELECT {source}::BIGINT AS id, '-infinity'::TIMESTAMP AS time"
    )
    db.sql("CREATE OR REPLACE TABLE improved AS FROM reached")
    while db.sql("FROM improved LIMIT 1").fetchall():
        db.sql("""CREATE OR REPLACE TABLE improved AS SELECT id, offered.time FROM (
            SELECT dst AS id, min(ts) AS time FROM payments JOIN improved ON src = id AND ts > time GROUP BY 1
        ) offered LEFT JOIN reached USING (id) WHERE reached.time IS NULL OR offered.time < reached.time""")
        db.sql("DELETE FROM reached WHERE id IN (SELECT id FROM improved); INSERT INTO reached FROM improved")


def measure(cluster: Cluster, db: duckdb.DuckDBPyConnection, name: str, job: dict[str, Any]) -> None:
    nodes = [Path("/proc", str(node["pid"])) for node in cluster.run("status")["nodes"]]
    batch = cluster.folder.parent / "job.jsonl"
    ours, theirs = [], []
    for _ in range(RUNS):
        batch.write_text(json.dumps(job | {"name": name}))
        began, spent = time.monotonic(), sum(map(cpu_seconds, nodes))
        cluster.run("submit", "graph", batch, "--wait", "--groups", 1)
        ours.append(f"{time.monotonic() - began:.2f}/{sum(map(cpu_seconds, nodes)) - spent:.2f}")
        if name == "reach":
            began, spent = time.monotonic(), time.process_time()
            reach_in_duckdb(db, job["sources"][0])
            theirs.append(f"{time.monotonic() - began:.2f}/{time.process_time() - spent:.2f}")
    last = cluster.run("jobs")[-1]
    peak = sum(map(peak_mebibytes, nodes))
    print(name, *ours, f"| {last['rows']} rows, superstep {last['superstep']}, {peak:.0f} MiB", flush=True)
    if theirs:
        out = cluster.folder.parent / name
        cluster.run("result", last["id"], "--out", out)
        db.sql(
            f"CREATE TABLE found AS SELECT id, coalesce(time::TIMESTAMP, '-infinity') FROM '{out}/*.parquet'"
        )
        differences = db.sql("(FROM found EXCEPT FROM reached) UNION (FROM reached EXCEPT FROM found)")
        print("  DuckDB", *theirs, f"| {len(differences)} rows differ", flush=True)


def main(data: Path, binary: Path, nodes: int, threads: int, only: str | None) -> None:
    db = duckdb.connect(config={"threads": threads})
    db.sql(f"CREATE TABLE payments AS SELECT src, dst, ts::TIMESTAMP AS ts FROM '{data}/edges/*.parquet'")
    [(source,)] = db.sql("SELECT src FROM payments ORDER BY ts, src LIMIT 1").fetchall()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(binary, Path(folder) / "cluster")
        cluster.run("up", "--dir", cluster.folder, "--nodes", nodes, "--threads", threads)
        try:
            tables = ["--edges", data / "edges", "--vertices", data / "vertices"]
            cluster.run("load", "graph", *tables, "--edge-columns", "amount,ts")
            for name, job in jobs(source).items():
                if only is None or name in only.split(","):
                    measure(cluster, db, name, job)
        finally:
            cluster.run("down", "--dir", cluster.folder)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--only")
    main(**vars(parser.parse_args()))
