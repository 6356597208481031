#!/usr/bin/env python3
"""Loads the nights of a window of thirty days, each like the last, and compares some with a fresh load.

    benchmarks/nights.py --binary PATH [--edges 3e7] [--nights 2] [--compare-every 1] [-- LOAD FLAGS]

Bytes are all that crossed the loopback interface, so give this a network namespace:

    unshare --net sh -c 'ip link set lo up && benchmarks/nights.py ...'
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import pyarrow.dataset
import pyarrow.parquet
from load import print_row, sample

DAYS = 30


class Lake:
    """A table of payments by day, the accounts of the latest night, and a cluster that loads them."""

    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options = options
        self.folder = folder
        self.cluster = folder / "cluster"

    def run(self, *words: object) -> Any:
        command = [self.options.binary, *map(str, words), "--json"]
        environment = {**os.environ, "PHANTOM_CLUSTER": str(self.cluster)}
        return json.loads(subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True).stdout)

    def advance_to(self, night: int) -> None:
        """Adds the days that the table lacks. A night's rows are in order of their days."""
        out = self.folder / "night"
        flags = ["--string-ids"] * self.options.string_ids + ["--amounts"] * (
            "--edge-columns" in self.options.flags
        )
        shutil.rmtree(out, ignore_errors=True)
        self.run(
            "generate",
            "--model=payments",
            "--edges",
            self.options.edges,
            "--night",
            night,
            "--out",
            out,
            *flags,
        )
        rows = pyarrow.dataset.dataset(sorted((out / "edges").iterdir())).to_table()
        shutil.rmtree(out / "edges")
        each = len(rows) // DAYS
        for day in range(DAYS):
            partition = self.folder / "payments" / f"day={night + day}"
            if not partition.exists():
                partition.mkdir(parents=True)
                part = rows.slice(day * each, each)
                pyarrow.parquet.write_table(
                    part, partition / "0.parquet", row_group_size=1 << 17, use_dictionary=False
                )

    def load(self, name: str, night: int, *flags: str) -> None:
        processes = [Path("/proc", str(node["pid"])) for node in self.run("status")["nodes"]]
        tables = ["--edges", self.folder / "payments", "--vertices", self.folder / "night" / "vertices"]
        before = sample(processes)
        graph = self.run(
            "load", name, *tables, "--edge-where", f"day >= {night}", *flags, *self.options.flags
        )
        after = sample(processes)
        jobs = self.folder / "job.jsonl"
        jobs.write_text('{"name": "ranks", "algorithm": "pagerank", "iterations": 1}')
        batch = self.run("submit", name, jobs, "--wait", "--groups", 1)
        report = self.run("report")
        slots = report["mirrors"] + report["phantoms"]
        self.run("rm", *(job["id"] for job in batch["jobs"]))
        print_row(
            f"{name}: stored {graph['bytes'] / 1e6:.1f} MB, {slots} slots, reused {graph['reused']}",
            before,
            after,
        )

    def print_state(self) -> None:
        time.sleep(1)
        statuses = [Path("/proc", str(node["pid"]), "statm") for node in self.run("status")["nodes"]]
        resident = sum(int(status.read_text().split()[1]) for status in statuses) * os.sysconf("SC_PAGE_SIZE")
        disk = sum(file.stat().st_size for file in self.cluster.glob("**/data/*"))
        print(f"{'':32}disk {disk / 1e6:.1f} MB, resident {resident / 1e6:.0f} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--edges", default="3e7")
    parser.add_argument("--nights", type=int, default=2)
    parser.add_argument("--compare-every", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--string-ids", action="store_true")
    parser.add_argument("flags", nargs="*")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        lake = Lake(options, Path(folder))
        lake.run("up", "--dir", lake.cluster, "--nodes", options.nodes, "--threads", 1)
        try:
            for night in range(options.nights):
                lake.advance_to(night)
                lake.load(f"night-{night}", night, "--like", f"night-{night - 1}")
                if night > 0:
                    lake.run("rm", "--graph", f"night-{night - 1}")
                if night > 0 and night % options.compare_every == 0:
                    lake.print_state()
                    lake.load(f"fresh-{night}", night)
                    lake.run("rm", "--graph", f"fresh-{night}")
        finally:
            lake.run("down", "--dir", lake.cluster)


if __name__ == "__main__":
    main()
