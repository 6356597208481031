"""Payments with amounts and times, and the jobs that a fraud analyst asks of them."""

import subprocess
from pathlib import Path

from .inputs import Dataset

HALF_A_MONTH = "ts < TIMESTAMP '2026-03-16 00:00:00'"
FLAGGED = "risk > 0.999"

# Each is asked again and again, so that `leiden` can be seen to repeat its answer.
QUESTIONS: list[dict] = [
    {"algorithm": "leiden"},
    {"algorithm": "sssp", "sources_where": FLAGGED, "weight": "amount"},
    {"algorithm": "triangles"},
    {"algorithm": "temporal_reach", "sources_where": FLAGGED, "time": "ts", "paths": True},
    {"algorithm": "aggregate", "values": {"paid": "sum(amount)", "risky": "avg(other.risk >= 0.5)"}},
    {"algorithm": "scc", "edge_where": HALF_A_MONTH},
    {"algorithm": "leiden", "weight": "amount", "edge_where": "amount > 2", "resolution": 2, "seed": 7},
    {"algorithm": "cycles", "max_length": 4, "time": "ts", "window": 86_400, "members": True},
    {"algorithm": "pagerank", "weight": "amount", "edge_where": HALF_A_MONTH, "damping": 0.99},
    {"algorithm": "triangles", "where": "risk > 0.1", "edge_where": "amount > 5"},
    {"algorithm": "temporal_reach", "sources_where": FLAGGED, "time": "ts", "direction": "in", "ties": True},
    {"algorithm": "kcore", "edge_where": HALF_A_MONTH},
    {"algorithm": "sssp", "sources_where": FLAGGED, "weight": "1 / (amount + 1)", "where": "risk > 0.1"},
    {"algorithm": "degree", "weight": "amount", "edge_where": HALF_A_MONTH},
    {"algorithm": "aggregate", "over": "neighbours", "direction": "both", "values": {"r": "max(other.risk)"}},
]

# The second uses the first, which is named by its line.
SUMMARY: list[dict] = [
    {"algorithm": "cc", "edge_where": "amount > 100"},
    {"algorithm": "summary", "uses": {"c": 0}, "by": "c.component", "values": {"risk": "sum(risk)"}},
]

BATCHES = [*(QUESTIONS[first : first + 3] for first in range(0, len(QUESTIONS), 3)), SUMMARY]


def ledger(binary: Path, folder: Path, seed: int) -> Dataset:
    """It has too many accounts for `leiden` to count its first level as small."""
    model = f"--model payments --amounts --edges 150000 --vertex-count 30000 --seed {seed}".split()
    if not folder.exists():
        subprocess.run([binary, "generate", *model, "--out", folder], check=True, capture_output=True)
    tables = ["--edges", str(folder / "edges"), "--vertices", str(folder / "vertices")]
    return Dataset("ledger", [*tables, "--edge-columns", "amount,ts"], QUESTIONS, weight=0)
