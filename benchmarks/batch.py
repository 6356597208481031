#!/usr/bin/env python3
"""Times the batch alone on this host, in one group: seconds, processor time, peak memory and bytes.

    benchmarks/batch.py --side new=BINARY --side old=BINARY --shapes 1x8,4x8 --repeats 3 DATA...

Each DATA is a folder that `phantom generate` or `benchmarks/deal.py` wrote. A side is NAME=BINARY, and then
`:mirroring=MODE` or `:memory=SIZE` if it needs them. The sides take turns, and every run has a new cluster.

Processor time and memory are the kernel's figures for the nodes. `wire` is the kernel's count for the
loopback device, so it has the second copies of the outputs, and whatever else this host sends to itself.
`sent` is the report's count of work messages. After each run, the first side's binary checks some answers
against the reference.
"""

import argparse
import itertools
import json
import random
import shutil
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from per_algorithm import Cluster, cpu_seconds, peak_mebibytes

ALGORITHMS = ("bfs", "cc", "kcore", "pagerank", "betweenness")


@dataclass
class Side:
    name: str
    binary: str
    mirroring: str = "partial"
    memory: str | None = None

    @classmethod
    def parse(cls, text):
        first, *settings = text.split(":")
        return cls(*first.split("="), **dict(setting.split("=") for setting in settings))


def loopback_bytes():
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


def write_jobs(path, jobs):
    path.write_text("".join(json.dumps(job) + "\n" for job in jobs))
    return path


def batches(data, lone):
    """The night, or else each algorithm's first job that has no filter and no limit on its depth."""
    jobs = [json.loads(line) for line in (data / "jobs.jsonl").read_text().splitlines()]
    if not lone:
        return {"night": jobs}
    jobs.sort(key=lambda job: ("where" in job, "max_depth" in job))
    return {name: [next(job for job in jobs if job["algorithm"] == name)] for name in ALGORITHMS}


def measure(cluster, jobs_file, cores):
    processes = [Path("/proc", str(node["pid"])) for node in cluster.run("status")["nodes"]]
    for process in processes:
        (process / "clear_refs").write_text("5")  # Resets the peak.
    cpu_before = sum(map(cpu_seconds, processes))
    wire_before = loopback_bytes()
    began = time.monotonic()
    cluster.run("submit", "graph", jobs_file, "--wait", *cluster.one_group)
    seconds = time.monotonic() - began
    wire = loopback_bytes() - wire_before
    cpu = sum(map(cpu_seconds, processes)) - cpu_before
    peak = sum(map(peak_mebibytes, processes))
    report = cluster.run("report")
    cost = report.get("cost", report)
    messages = cost.get("message_bytes", cost["bytes_sent"])
    return (
        f"{seconds:.2f} s, {cpu:.1f} core-s, {cpu / seconds / cores:.0%} busy, {peak:.0f} MiB, "
        f"sent {messages / 1e6:.0f} MB, wire {wire / 1e6:.0f} MB, {cost['supersteps']} steps"
    )


def verify(cluster, verifier, tables, jobs, scratch):
    """Fails unless these jobs of the latest batch have the right answers."""
    ids = {job["name"]: job["id"] for job in cluster.run("jobs")}
    shutil.rmtree(scratch / "results", ignore_errors=True)
    for job in jobs:
        cluster.run("result", ids[job["name"]], "--out", scratch / "results" / job["name"])
    sample = write_jobs(scratch / "sample.jsonl", jobs)
    command = [verifier, "verify", sample, "--results", scratch / "results", *tables]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def run(side, data, shape, args):
    nodes, threads = map(int, shape.split("x"))
    tables = ["--edges", data / "edges", "--vertices", data / "vertices"]
    limit = ["--memory", side.memory] if side.memory else []
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        cluster = Cluster(side.binary, scratch / "cluster")
        try:
            cluster.run("up", "--dir", cluster.folder, "--nodes", nodes, "--threads", threads, *limit)
            began = time.monotonic()
            cluster.run("load", "graph", *tables, "--mirroring", side.mirroring)
            load = time.monotonic() - began
            for name, jobs in batches(data, args.lone).items():
                figures = measure(cluster, write_jobs(scratch / "jobs.jsonl", jobs), nodes * threads)
                sample = random.sample(jobs, min(args.verify, len(jobs)))
                if sample:
                    verify(cluster, args.side[0].binary, tables, sample, scratch)
                checked = f", {len(sample)} verified" if sample else ""
                print(
                    f"{data.name} {shape} {name} {side.name}: load {load:.1f} s, {figures}{checked}",
                    flush=True,
                )
        finally:
            subprocess.run([side.binary, "down", "--dir", cluster.folder], capture_output=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path, nargs="+")
    parser.add_argument("--side", type=Side.parse, action="append", required=True)
    parser.add_argument(
        "--shapes", type=lambda text: text.split(","), default=["1x8"], help="NODESxTHREADS,..."
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--verify", type=int, default=10, help="how many answers of each run, drawn at random"
    )
    parser.add_argument(
        "--lone", action="store_true", help="time one job of each algorithm, in place of the night"
    )
    args = parser.parse_args()
    for data, shape, _, side in itertools.product(args.data, args.shapes, range(args.repeats), args.side):
        run(side, data.resolve(), shape, args)


if __name__ == "__main__":
    main()
