"""Measures what `edge_where` and `weight` add to PageRank and to a night.

    python benchmarks/edge_filters.py DATA BINARY CLUSTER [--repeats 3] [--only night] [--verify]

DATA is a folder that `phantom generate --amounts` wrote. CLUSTER is the folder of a running cluster that has
loaded it as `graph`, with `--edge-columns amount,ts`. Each window keeps half of the rows.
"""

import argparse
import json
import tempfile
import time
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

from per_algorithm import Cluster

Job = dict[str, Any]


def with_windows(jobs: list[Job], distinct: int) -> list[Job]:
    def window(number: int) -> str:
        start = datetime.fromisoformat("2026-03-01") + timedelta(minutes=number * 15 * 24 * 60 // distinct)
        return f"ts >= TIMESTAMP '{start}' AND ts < TIMESTAMP '{start + timedelta(days=15)}'"

    return [{**job, "edge_where": window(number % distinct)} for number, job in enumerate(jobs)]


def batches(data: Path) -> dict[str, list[Job]]:
    night = [json.loads(line) for line in (data / "jobs.jsonl").read_text().splitlines()]
    ranks = [{"name": f"rank-{number}", "algorithm": "pagerank"} for number in range(16)]
    return {
        "rank": ranks[:1],
        "rank-weighted": with_windows([{**ranks[0], "weight": "amount"}], 1),
        "rank-1-window": with_windows(ranks[:1], 1),
        "rank-16-windows": with_windows(ranks, 16),
        "night": night,
        "night-3-windows": with_windows(night, 3),
        "night-200-windows": with_windows(night, 200),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("data", "binary", "cluster"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", default="", help="how the names of the batches to run begin")
    parser.add_argument("--verify", action="store_true", help="then run each again, and check its answers")
    args = parser.parse_args()
    cluster = Cluster(args.binary, args.cluster)
    chosen = {name: jobs for name, jobs in batches(args.data).items() if name.startswith(args.only)}
    with tempfile.TemporaryDirectory() as folder:
        for name, jobs in chosen.items():
            Path(folder, name).write_text("".join(json.dumps(job) + "\n" for job in jobs))
        for name in [*chosen] * args.repeats:
            start = time.monotonic()
            spent, sent, _, passes, peak = cluster.measure(Path(folder, name))
            times = f"{time.monotonic() - start:6.2f} s {spent:7.2f} core-s"
            print(f"{name:18} {times} {sent:7.0f} MB {passes:4} passes {peak:6.0f} MiB", flush=True)
        for name in chosen if args.verify else []:
            out = Path(folder, "out")
            cluster.run("submit", "graph", Path(folder, name), "--out", out, "--replace", *cluster.one_group)
            tables = ["--edges", args.data / "edges", "--vertices", args.data / "vertices"]
            cluster.run("verify", Path(folder, name), "--results", out, *tables, "--edge-columns=amount,ts")
            print(name, "is right")


if __name__ == "__main__":
    main()
