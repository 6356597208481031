"""The example pipeline, for three nights under Dagster, with a cluster that is down in one of them."""

import json
import runpy
from datetime import datetime
from pathlib import Path
from typing import Any

import dagster as dg
import duckdb
import pyarrow as pa
import pytest
from deltalake import write_deltalake

import phantom

EXAMPLE = Path(__file__).parents[1] / "examples/nightly_features.py"
LAKE = "s3://graphs/lake"
# Each day's payments, an hour apart. The second day has a ring, and the third links it to a flagged account.
DAYS = {
    1: [(1, 2, 10.0), (2, 3, 20.0), (3, 4, 5.0)],
    2: [(4, 5, 300.0), (5, 6, 200.0), (6, 4, 100.0)],
    3: [(1, 5, 7.0)],
}


def write(name: str, rows: pa.Table, **options: Any) -> None:
    write_deltalake(f"{LAKE}/{name}", rows, mode="append", **options)


def append_day(day: int) -> None:
    rows = [
        {
            "payer": payer,
            "payee": payee,
            "amount": amount,
            "ts": datetime(2026, 3, day, hour),
            "day": f"2026-03-0{day}",
        }
        for hour, (payer, payee, amount) in enumerate(DAYS[day])
    ]
    write("payments", pa.Table.from_pylist(rows), partition_by="day")


def test_three_nights_reach_duckdb_and_a_retry_computes_nothing_twice(
    s3: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assets = runpy.run_path(str(EXAMPLE))["defs"].assets
    folder = tmp_path / "cluster"
    monkeypatch.setenv("LAKE", LAKE)
    monkeypatch.setenv("PHANTOM_CLUSTER", str(folder))
    monkeypatch.setenv("AWS_REGION", "us-east-1")
    monkeypatch.setenv("AWS_ALLOW_HTTP", "true")
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("DAGSTER_DISABLE_TELEMETRY", "1")
    write("accounts", pa.table({"id": range(1, 7), "flagged": [True] + [False] * 5}))
    export = phantom.Batch.export

    def export_while_the_cluster_is_down(*arguments: Any, **options: Any) -> None:
        monkeypatch.setattr(phantom.Batch, "export", export)
        phantom.command("down", dir=folder)
        try:
            export(*arguments, **options)
        finally:
            phantom.command("up", dir=folder)

    with phantom.local(nodes=2, dir=folder, threads=1, memory="1GiB") as cluster:
        suspects, retries = [], []
        for day in DAYS:
            append_day(day)
            if day == 2:
                monkeypatch.setattr(phantom.Batch, "export", export_while_the_cluster_is_down)
            run = dg.materialize(assets, partition_key=f"2026-03-0{day}")
            suspects.append(run.output_for_node("suspects"))
            retries.append([event.step_key for event in run.all_events if event.is_step_up_for_retry])
        assert suspects == [[], [], [5, 6]]
        assert retries == [[], ["features"], []]
        assert [batch["done"] for batch in cluster.batches()] == [4, 4, 4]
        assert [graph.reused["input_bytes"] > 0 for graph in cluster.graphs().values()] == [True, True]

    for found in s3.list_objects_v2(Bucket="graphs", Prefix="lake/features/")["Contents"]:
        (tmp_path / found["Key"]).parent.mkdir(parents=True, exist_ok=True)
        s3.download_file("graphs", found["Key"], tmp_path / found["Key"])
    files = f"'{tmp_path}/lake/features/*/*.parquet'"
    totals = (
        f"SELECT count(*), sum(paid_out_sum), count(ring_length) FROM {files} GROUP BY night ORDER BY night"
    )
    assert duckdb.sql(totals).fetchall() == [(6, 35, 0), (6, 635, 3), (6, 642, 3)]
    footers = f"SELECT DISTINCT decode(value) FROM parquet_kv_metadata({files}) WHERE key = 'phantom.result'"
    sources = [json.loads(text)["snapshot"]["source"] for (text,) in duckdb.sql(footers).fetchall()]
    assert sorted(source["files"]["edges"] for source in sources) == [
        [f"{LAKE}/payments@{it}"] for it in range(3)
    ]
