"""Each night, turns the payments of a Delta table in S3 into a table of features for every account.

    pip install . dagster dagster-webserver deltalake duckdb
    LAKE=s3://bucket/prefix dagster dev -f python/examples/nightly_features.py

It reads `$LAKE/payments`, with `payer`, `payee`, `amount`, `ts` and `day`, and `$LAKE/accounts`, with `id`
and `flagged`. It writes `$LAKE/features/night=DATE`. `PHANTOM_*` name the cluster, and `AWS_*` the store.
Every step can be repeated, so a retry does only what is left to do.
"""

import os
from datetime import date, timedelta
from typing import Any

import dagster as dg
import duckdb
import pyarrow.dataset
import pyarrow.fs
from deltalake import DeltaTable

import phantom

NIGHTS = dg.DailyPartitionsDefinition(start_date="2026-03-01")
RETRY = dg.RetryPolicy(max_retries=8, delay=2, backoff=dg.Backoff.EXPONENTIAL)
WINDOW = timedelta(days=30)
PREFIX = "features-"
JOBS: list[dict[str, Any]] = [
    {"name": "paid", "algorithm": "degree", "weight": "amount"},
    {"name": "influence", "algorithm": "pagerank", "weight": "amount"},
    {"name": "flagged", "algorithm": "bfs", "sources_where": "flagged", "max_depth": 3},
    {"name": "ring", "algorithm": "cycles", "max_length": 5, "time": "ts", "window": 86_400, "members": True},
]


def lake(table: str) -> str:
    return f"{os.environ['LAKE']}/{table}"


@dg.asset(partitions_def=NIGHTS, retry_policy=RETRY)
def versions() -> dict[str, int]:
    """The versions that the night reads. A retry takes the same, whatever is written meanwhile."""
    return {table: DeltaTable(lake(table)).version() for table in ("payments", "accounts")}


@dg.asset(partitions_def=NIGHTS, retry_policy=RETRY)
def snapshot(context: dg.AssetExecutionContext, versions: dict[str, int]) -> str:
    """The last thirty days as a graph. Files that the night before has read are not read again."""
    night = date.fromisoformat(context.partition_key)
    name = f"{PREFIX}{night}.v{versions['payments']}.{versions['accounts']}"
    cluster = phantom.connect()
    earlier = [
        graph for _, graph in sorted(cluster.graphs().items()) if PREFIX < graph.name < f"{PREFIX}{night}"
    ]
    graph = cluster.load(
        name,
        edges=f"{lake('payments')}@{versions['payments']}",
        vertices=f"{lake('accounts')}@{versions['accounts']}",
        src="payer",
        dst="payee",
        edge_columns=["amount", "ts"],
        edge_where=f"day > '{night - WINDOW}' AND day <= '{night}'",
        like=earlier[-1] if earlier else None,
    )
    for old in earlier[:-1]:
        old.remove()
    context.add_output_metadata({"rows": graph.rows, "reused_bytes": graph.reused["input_bytes"]})
    return name


@dg.asset(partitions_def=NIGHTS, retry_policy=RETRY)
def features(context: dg.AssetExecutionContext, snapshot: str) -> str:
    """One table with a row for each account. The `key` makes a retry find the first try's batch."""
    batch = phantom.connect().submit(snapshot, JOBS, key=context.run.root_run_id or context.run.run_id)
    folder = lake(f"features/night={context.partition_key}")
    # A night that is materialized again is a new batch, whose table takes the place of the first.
    batch.rerun().export(folder, join=True, replace=True)
    return folder


@dg.asset(partitions_def=NIGHTS, retry_policy=RETRY)
def suspects(features: str) -> list[Any]:
    """The accounts on a ring that are near a flagged one, those that paid most first."""
    store = pyarrow.fs.S3FileSystem(
        endpoint_override=os.environ.get("AWS_ENDPOINT_URL"), region=os.environ.get("AWS_REGION")
    )
    table = duckdb.from_arrow(pyarrow.dataset.dataset(features.removeprefix("s3://"), filesystem=store))
    found = table.filter("ring_length IS NOT NULL AND flagged_distance <= 2").order("paid_out_sum DESC, id")
    return [account for (account,) in found.select("id").fetchall()]


defs = dg.Definitions(assets=[versions, snapshot, features, suspects])
