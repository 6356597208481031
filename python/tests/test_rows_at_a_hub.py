"""A job of `rows` whose hub is larger than a node's memory, on nodes that fail."""

import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb

import phantom

ROWS = 2_000_000
LIMIT_MIB = 128
# Nearly all rows arrive at account 0, a third of them from account 1. A tenth have one time.
PAYMENTS = f"""SELECT n, CASE WHEN n % 3 = 0 THEN 1 ELSE 2 + n % 1000 END AS src,
    CASE WHEN n % 97 = 0 THEN 2000 ELSE 0 END AS dst,
    CASE WHEN n % 10 = 0 THEN 5000000 ELSE (hash(n) % 10000000)::BIGINT END AS t,
    (hash(n + 1) % 1000000000)::BIGINT AS amount FROM range({ROWS}) AS rows(n)"""
FRAMES: dict[str, Any] = {"got": {"of": "dst_in", "window": 2_500_000}, "p": {"of": "pair"}}
VALUES = {
    "a": "count(*) OVER got",
    "b": "sum(amount) OVER got",
    "c": "max(t) OVER p",
    "d": "min(amount) OVER p",
}
EXPECTED = f"""SELECT src, dst, n, {", ".join(VALUES.values())} FROM payments WINDOW
    got AS (PARTITION BY dst ORDER BY t RANGE BETWEEN 2500000 PRECEDING AND 1 PRECEDING),
    p AS (PARTITION BY src, dst ORDER BY t RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)"""


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 600
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def peak_mib(node: dict[str, Any]) -> int:
    found = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())
    assert found
    return int(found[1]) >> 10


def test_a_hub_keeps_to_the_memory_limit_and_its_result_outlives_every_disk(tmp_path: Path) -> None:
    database = duckdb.connect(config={"threads": 2})
    database.sql(f"CREATE TABLE payments AS {PAYMENTS}; COPY payments TO '{tmp_path}/payments.parquet'")
    database.sql(f"CREATE TABLE expected AS {EXPECTED}")

    def check(folder: Path) -> None:
        found = f"FROM '{folder}/*.parquet'"
        assert database.sql(f"SELECT count(*) {found}").fetchall() == [(ROWS,)]
        assert database.sql(f"FROM expected EXCEPT {found} LIMIT 3").fetchall() == []

    with phantom.local(nodes=3, threads=2, memory=f"{LIMIT_MIB}MiB", dir=tmp_path / "cluster") as cluster:

        def kill(node: dict[str, Any]) -> None:
            os.kill(node["pid"], signal.SIGKILL)
            until(lambda: not all(it["state"] == "up" for it in cluster.status()["nodes"]))

        def replace(number: int) -> None:
            """Starts a node again with an empty disk, and waits for its copies."""
            node = cluster.status()["nodes"][number]
            assert peak_mib(node) < LIMIT_MIB
            kill(node)
            shutil.rmtree(node["dir"])
            subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            until(lambda: all(it["state"] == "up" for it in cluster.status()["nodes"]))
            until(lambda: cluster.status()["under_replicated"] == 0)

        graph = cluster.load("hub", tmp_path / "payments.parquet", edge_columns=["n", "t", "amount"])
        job = graph.per_row(VALUES, time="t", frames=FRAMES, keep="n")
        until(lambda: (status := job.status()).superstep > 0 or status.ended)
        replace(0)
        job.save(tmp_path / "first")
        check(tmp_path / "first")
        assert all(peak_mib(node) < LIMIT_MIB for node in cluster.status()["nodes"])

        # A new leader knows of the result's pieces only from the catalogue.
        cluster.command("down", dir=cluster.dir)
        cluster.command("up", dir=cluster.dir)
        for number in range(3):
            replace(number)
        kill(cluster.status()["nodes"][0])
        job.save(tmp_path / "again")
        job.export(tmp_path / "exported")
        assert (tmp_path / "again/result.parquet").read_bytes() == (
            tmp_path / "first/result.parquet"
        ).read_bytes()
        check(tmp_path / "exported/rows")
