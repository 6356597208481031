"""Goes from a lake's table of payments to a model that scores them, and to the page of one account.

    pip install '.[examples]' deltalake duckdb
    python python/examples/payment_model.py

A payment's features are the history of its two accounts up to its own moment, so nothing later leaks into
them. The model learns from the first twenty days, and is judged on the last ten.
"""

import sys
import tempfile
from datetime import UTC, datetime
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
from deltalake import write_deltalake
from numpy.typing import NDArray

import phantom

Floats = NDArray[np.float64]

HOUR = 3600
LAST_TEN_DAYS = datetime(2026, 3, 21, tzinfo=UTC)
SIZE = {"size": "ln(1 + amount)", "is_large": "amount >= 200"}
HISTORY = {
    "is_new_pair": "count(*) OVER pair = 0",
    "between_people": "self.kind = 'personal' AND other.kind = 'personal'",
    "share_device": "coalesce(self.device = other.device, false)",
    "payer_activity": "ln(1 + count(*) OVER paid)",
    "payee_activity": "ln(1 + count(*) OVER got)",
    "payee_rush": "ln(1 + count(*) FILTER (WHERE amount >= 200) OVER just_got)",
    "inflow": "ln(1 + coalesce(sum(amount) OVER came_in, 0))",
    "passes_it_on": "coalesce(amount / last(amount) OVER came_in BETWEEN 0.8 AND 1, false)",
}
FEATURES = {
    "name": "features",
    "algorithm": "rows",
    "time": "ts",
    "keep": ["amount", "ts", "reported"],
    "frames": {
        "pair": {"of": "pair"},
        "paid": {"of": "src_out", "window": 7 * 24 * HOUR},
        "got": {"of": "dst_in", "window": 7 * 24 * HOUR},
        "just_got": {"of": "dst_in", "window": 12 * HOUR},
        "came_in": {"of": "src_in", "window": 12 * HOUR},
    },
    "values": SIZE | HISTORY,
}


def make_lake(folder: Path) -> tuple[Path, Path]:
    """Stands in for yours: Delta tables of accounts, and of payments with whether each was reported."""
    files = phantom.generate(folder / "generated", model="payments", edges=500_000, fraud=True)
    planted = f"(SELECT id FROM '{files.vertices}/*.parquet' WHERE planted IN ('ring', 'mule'))"
    payments = f"""SELECT src AS payer, dst AS payee, amount, ts,
        src IN {planted} AND dst IN {planted} AS reported FROM '{files.edges}/*.parquet'"""
    accounts = f"SELECT id, kind, device FROM '{files.vertices}/*.parquet'"
    for name, query in [("payments", payments), ("accounts", accounts)]:
        write_deltalake(folder / name, pa.table(duckdb.sql(query)))
    return folder / "payments", folder / "accounts"


def train(features: Floats, labels: Floats) -> Floats:
    """The weights of a logistic regression with a small penalty, by Newton's method."""
    weights = np.zeros(features.shape[1])
    for _ in range(25):
        chance = (1 + np.tanh(features @ weights / 2)) / 2
        curvature = (features.T * chance * (1 - chance)) @ features + np.eye(len(weights))
        weights += np.linalg.solve(curvature, features.T @ (labels - chance) - weights)
    return weights


def average_precision(scores: Floats, labels: Floats) -> float:
    hits = labels[np.argsort(-scores)]
    return float((np.cumsum(hits) / np.arange(1, len(hits) + 1)) @ hits / hits.sum())


def floats(rows: pa.Table, *names: str) -> Floats:
    return np.column_stack([rows[name].to_numpy().astype(float) for name in names])


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, phantom.local(nodes=4) as cluster:
        payments, accounts = make_lake(Path(folder))
        columns = ["amount", "ts", "reported"]
        graph = cluster.load("payments", payments, accounts, src="payer", dst="payee", edge_columns=columns)
        batch = graph.submit([FEATURES, {"name": "totals", "algorithm": "degree", "weight": "amount"}]).wait()
        rows = batch["features"].to_arrow()

        labels = floats(rows, "reported")[:, 0]
        is_late = floats(rows, "ts")[:, 0] >= LAST_TEN_DAYS.timestamp() * 1e6
        print(f"{len(labels):,} payments, of which {labels.sum():,.0f} were reported")
        for what, names in [("by size alone", SIZE), ("with their history", SIZE | HISTORY)]:
            features = np.column_stack([np.ones(len(labels)), floats(rows, *names)])
            scores = features[is_late] @ train(features[~is_late], labels[~is_late])
            print(f"average precision {what}: {average_precision(scores, labels[is_late]):.2f}")

        [alert] = rows.filter(is_late).take([scores.argmax()]).to_pylist()
        print(f"first alert: {alert['src']} paid {alert['dst']} {alert['amount']:,.2f} at {alert['ts']:%c}")
        account = graph.vertex(alert["dst"], batch)
        print(f"its payee: {account['properties']}, {account['results']['totals']}")
        print(f"its page: {cluster.dashboard()}&account={alert['dst']}")
        if sys.stdin.isatty():
            input("Press Enter to stop the cluster. ")


if __name__ == "__main__":
    main()
