#!/usr/bin/env python3
"""Loads the nights of a window of thirty days, each like the last, and compares some with a fresh load.

    benchmarks/nights.py --binary PATH [--edges 3e7] [--nights 2] [--compare-every 1] [-- LOAD FLAGS]

One step of PageRank is verified after each load with `--like` or with a fault.
Bytes are all that crossed the loopback interface, so give this a network namespace:

    unshare --net sh -c 'ip link set lo up && benchmarks/nights.py ...'
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pyarrow.dataset
import pyarrow.parquet
from load import print_row, sample

DAYS = 30


class Lake:
    """A table of payments by day, the accounts of the latest night, and a cluster that loads them."""

    def __init__(self, options: argparse.Namespace, folder: Path, binary: str) -> None:
        self.options = options
        self.binary = binary
        self.folder = folder
        self.cluster = Path(tempfile.mkdtemp(dir=folder)) / "cluster"

    def run(self, *words: object) -> Any:
        command = [self.binary, *map(str, words), "--json"]
        environment = {**os.environ, "PHANTOM_CLUSTER": str(self.cluster)}
        return json.loads(subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True).stdout)

    @contextmanager
    def running(self) -> Iterator["Lake"]:
        self.run("up", "--dir", self.cluster, "--nodes", self.options.nodes, "--threads", 1)
        try:
            yield self
        finally:
            self.run("down", "--dir", self.cluster)
            shutil.rmtree(self.cluster)

    def processes(self) -> list[Path]:
        return [Path("/proc", str(node["pid"])) for node in self.run("status")["nodes"]]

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
            if self.options.all_new or not partition.exists():
                partition.mkdir(parents=True, exist_ok=True)
                part = rows.slice(day * each, each)
                pyarrow.parquet.write_table(
                    part, partition / "0.parquet", row_group_size=1 << 17, use_dictionary=False
                )

    def load(self, name: str, night: int, *flags: str, loss_after: float | None = None) -> float:
        """Returns the load's seconds. A node that is killed after some is started again at the end."""
        victim = self.run("status")["nodes"][0]
        processes = self.processes()[bool(loss_after) :]
        tables = ["--edges", self.folder / "payments", "--vertices", self.folder / "night" / "vertices"]
        tables += ["--edge-where", f"day >= {night}", *self.options.flags]
        before = sample(processes)
        if loss_after:
            killer = threading.Timer(loss_after, os.kill, [victim["pid"], signal.SIGKILL])
            killer.start()
        graph = self.run("load", name, *tables, *flags)
        after = sample(processes)
        if loss_after:
            killer.join()
        jobs = self.folder / "job.jsonl"
        jobs.write_text('{"name": "ranks", "algorithm": "pagerank", "iterations": 1}')
        out = self.folder / "results"
        batch = self.run("submit", name, jobs, "--wait", "--groups", 1, "--out", out)
        report = self.run("report")
        slots = report["mirrors"] + report["phantoms"]
        if flags or loss_after:
            self.run("verify", jobs, "--results", out, *tables)
        self.run("rm", *(job["id"] for job in batch["jobs"]))
        print_row(
            f"{name}: stored {graph['bytes'] / 1e6:.1f} MB, {slots} slots, reused {graph['reused']}",
            [before, after],
        )
        if loss_after:
            self.run("up", "--dir", self.cluster)
        return float(graph["load_seconds"])

    def load_plainly(self, night: int) -> None:
        """Loads a night's files from one folder, as release 0.1 can."""
        with tempfile.TemporaryDirectory(dir=self.folder) as window:
            for day in range(night, night + DAYS):
                os.link(self.folder / f"payments/day={day}/0.parquet", f"{window}/{day}.parquet")
            before = sample(self.processes())
            self.run("load", "plain", "--edges", window, "--vertices", self.folder / "night" / "vertices")
            print_row(f"baseline-{night}", [before, sample(self.processes())])

    def print_state(self) -> None:
        time.sleep(1)
        statuses = [Path("/proc", str(node["pid"]), "statm") for node in self.run("status")["nodes"]]
        resident = sum(int(status.read_text().split()[1]) for status in statuses) * os.sysconf("SC_PAGE_SIZE")
        disk = sum(file.stat().st_size for file in self.cluster.glob("**/data/*"))
        print(f"{'':32}disk {disk / 1e6:.1f} MB, resident {resident / 1e6:.0f} MB", flush=True)


def compare(lake: Lake, night: int) -> None:
    lake.print_state()
    seconds = lake.load(f"fresh-{night}", night)
    lake.run("rm", "--graph", f"fresh-{night}")
    if lake.options.lose_at:
        lake.load(f"loss-{night}", night, loss_after=lake.options.lose_at * seconds)
        lake.run("rm", "--graph", f"loss-{night}")
    if lake.options.baseline:
        with Lake(lake.options, lake.folder, lake.options.baseline).running() as baseline:
            baseline.load_plainly(night)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--edges", default="3e7")
    parser.add_argument("--nights", type=int, default=2)
    parser.add_argument("--compare-every", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--string-ids", action="store_true")
    parser.add_argument("--all-new", action="store_true", help="write every day's file anew each night")
    parser.add_argument("--baseline", help="another binary, which also loads each night that is compared")
    parser.add_argument("--lose-at", type=float, help="also kill a node at this share of a fresh load's time")
    parser.add_argument("flags", nargs="*")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        Lake(options, Path(folder), options.binary).running() as lake,
    ):
        for night in range(options.nights):
            lake.advance_to(night)
            lake.load(f"night-{night}", night, "--like", f"night-{night - 1}")
            if night > 0:
                lake.run("rm", "--graph", f"night-{night - 1}")
            if night > 0 and night % options.compare_every == 0:
                compare(lake, night)


if __name__ == "__main__":
    main()
