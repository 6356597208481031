#!/usr/bin/env python3
"""Loads the nights of a sliding window, each like the last, and compares some with a fresh load.

    benchmarks/nights.py --binary PATH [--edges 3e7] [--days 30] [--nights 2] [-- LOAD FLAGS]

A year is `--edges 4e7 --days 365 --vertex-count 5.2e5`. Bytes sent are all that crossed the loopback
interface, so give this a network namespace:

    unshare --net sh -c 'ip link set lo up && benchmarks/nights.py ...'
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import pyarrow.dataset
import pyarrow.parquet
from load import core_seconds, loopback_bytes

# From here on the folders of days sort as dates would.
FIRST_DAY = 1000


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
        """Writes the night's accounts, and the days that the table lacks."""
        days = self.options.days
        if not (self.folder / "payments" / f"day={FIRST_DAY + night + days - 1}").exists():
            self.generate(night + days - 1 if night else 0)
        if not self.options.no_accounts:
            self.generate(night)

    def generate(self, night: int) -> None:
        options, out = self.options, self.folder / "night"
        each = int(float(options.edges)) // options.days
        flags = ["--string-ids"] * options.string_ids + ["--amounts"] * ("--edge-columns" in options.flags)
        flags += [f"--vertex-count={options.vertex_count}"] * bool(options.vertex_count)
        shutil.rmtree(out, ignore_errors=True)
        window = [f"--edges={each * options.days}", f"--days={options.days}", f"--night={night}"]
        self.run("generate", "--model=payments", *window, "--out", out, *flags)
        partitions = [
            self.folder / "payments" / f"day={FIRST_DAY + night + day}" for day in range(options.days)
        ]
        if not partitions[-1].exists():
            # A night's rows are in order of their days.
            rows = pyarrow.dataset.dataset(sorted((out / "edges").iterdir())).to_table()
            for day, partition in enumerate(partitions):
                if not partition.exists():
                    partition.mkdir(parents=True)
                    part, path = rows.slice(day * each, each), partition / "0.parquet"
                    pyarrow.parquet.write_table(part, path, row_group_size=1 << 17, use_dictionary=False)
        shutil.rmtree(out / "edges")

    def costs(self) -> list[float]:
        """The nodes' core-seconds, and the megabytes sent and written, so far."""
        processes = [Path("/proc", str(node["pid"])) for node in self.run("status")["nodes"]]
        counts = (re.findall(r"\nwrite_bytes: (\d+)", (process / "io").read_text()) for process in processes)
        written = sum(int(count) for [count] in counts)
        return [sum(map(core_seconds, processes)), loopback_bytes() / 1e6, written / 1e6]

    def load(self, name: str, night: int, *flags: str) -> None:
        tables = ["--edges", self.folder / "payments"]
        tables += ["--vertices", self.folder / "night" / "vertices"] * (not self.options.no_accounts)
        window = f"day >= {FIRST_DAY + night} AND day < {FIRST_DAY + night + self.options.days}"
        before = self.costs()
        graph = self.run("load", name, *tables, "--edge-where", window, *flags, *self.options.flags)
        seconds, sent, written = (after - start for start, after in zip(before, self.costs(), strict=True))
        print(
            f"{name}: {seconds:.1f} core-s, {sent:.0f} MB sent, {written:.0f} MB written, "
            f"{graph['bytes'] / 1e6:.0f} MB stored, reused {graph['reused']}",
            flush=True,
        )

    def count_slots(self, name: str) -> int:
        jobs = self.folder / "job.jsonl"
        jobs.write_text('{"name": "ranks", "algorithm": "pagerank", "iterations": 1}')
        batch = self.run("submit", name, jobs, "--wait", "--groups", 1)
        report = self.run("report")
        self.run("rm", *(job["id"] for job in batch["jobs"]))
        return int(report["mirrors"] + report["phantoms"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--edges", default="3e7")
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--vertex-count")
    parser.add_argument("--nights", type=int, default=2)
    parser.add_argument("--compare-every", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--string-ids", action="store_true")
    parser.add_argument(
        "--no-accounts", action="store_true", help="load no vertex table, which spares generating it"
    )
    parser.add_argument("flags", nargs="*")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        lake = Lake(options, Path(folder))
        lake.run(
            "up", "--dir", lake.cluster, "--nodes", options.nodes, "--threads", 1, "--failure-timeout", "60s"
        )
        try:
            for night in range(options.nights):
                lake.advance_to(night)
                lake.load(f"night-{night}", night, *["--like", f"night-{night - 1}"] * (night > 0))
                if night > 0:
                    lake.run("rm", "--graph", f"night-{night - 1}")
                if night > 0 and night % options.compare_every == 0:
                    lake.load(f"fresh-{night}", night)
                    share = lake.count_slots(f"night-{night}") / lake.count_slots(f"fresh-{night}")
                    print(
                        f"night-{night} has {share:.3f} times the message slots of a fresh load", flush=True
                    )
                    lake.run("rm", "--graph", f"fresh-{night}")
        finally:
            lake.run("down", "--dir", lake.cluster)


if __name__ == "__main__":
    main()
