#!/usr/bin/env python3
"""Runs a year of nights on a small graph, and shows whatever grows.

    benchmarks/soak.py                # 365 nights of 200 jobs, with every result kept
    benchmarks/soak.py --remove       # each night's results are removed

The graph is small so that bookkeeping, and not computing, is what is measured. Every figure but `allocated`
comes from the kernel. At the end the cluster is restarted, and answers of the earliest night that is kept are
verified. It exits with 1 if a node passed its limit or failed, or if threads or descriptors piled up.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

MIB = 1 << 20
# A process that leaks one of either each night passes these well within a year.
MOST_THREADS = 128
MOST_DESCRIPTORS = 128
VERIFY_EVERY = 10
TURNS = 11
COSTS = ["seconds", "nodes core-s", "leader core-s"]


class Cluster:
    def __init__(self, options, folder):
        self.binary = options.binary
        self.memory = f"{options.memory_mib}MiB"
        self.dir = folder

    def up(self):
        self.run("up", "--dir", self.dir, "--nodes", 3, "--threads", 2, "--memory", self.memory)

    def start(self, graph):
        self.up()
        self.run("load", "g", "--edges", graph / "edges", "--vertices", graph / "vertices")

    def down(self):
        if self.dir.exists():
            self.run("down", "--dir", self.dir)

    def run(self, *words):
        command = [self.binary, *map(str, words), "--cluster", self.dir, "--json"]
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode:
            sys.exit(f"{words[0]} failed: {done.stderr[-2000:]}")
        return json.loads(done.stdout or "null")


def kernel_figure(process, name):
    """One number of /proc/PID/status."""
    lines = Path(f"/proc/{process['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{name}:"))


def core_seconds(processes):
    stats = (
        Path(f"/proc/{process['pid']}/stat").read_text().rsplit(")")[-1].split() for process in processes
    )
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def file_sizes(folder):
    sizes = []
    for path in Path(folder).rglob("*"):
        try:
            sizes.append(path.stat().st_size)
        except FileNotFoundError:
            pass  # A pack was merged or deleted meanwhile.
    return sizes


def measure(cluster):
    """The worst node's figures, and the coordinator's."""
    status = cluster.run("status")
    nodes = status["nodes"]
    leader = status["coordinators"][0]
    return {
        "node peak MiB": max(kernel_figure(node, "VmHWM") for node in nodes) / 1024,
        "allocated MiB": max(node.get("allocated_memory", 0) for node in nodes) / MIB,
        "threads": max(kernel_figure(process, "Threads") for process in [leader, *nodes]),
        "descriptors": max(len(os.listdir(f"/proc/{process['pid']}/fd")) for process in [leader, *nodes]),
        "node files": max(len(file_sizes(node["dir"])) for node in nodes),
        "leader MiB": kernel_figure(leader, "VmRSS") / 1024,
        "leader peak MiB": kernel_figure(leader, "VmHWM") / 1024,
        "catalogue MiB": sum(file_sizes(leader["dir"])) / MIB,
        "logs MiB": sum(file_sizes(cluster.dir / "logs")) / MIB,
        "failures": sum(node["failures"] for node in nodes),
    }


def run_night(cluster, jobs, options, remove):
    """Returns what one night cost, in the order of COSTS."""
    status = cluster.run("status")

    def clocks():
        return time.monotonic(), core_seconds(status["nodes"]), core_seconds(status["coordinators"])

    start = clocks()
    batch = cluster.run("submit", "g", jobs, "--wait", *(["--no-sharing"] if options.no_sharing else []))
    if remove:
        cluster.run("rm", "--batch", batch["id"])
    return [after - before for before, after in zip(start, clocks(), strict=True)]


def summary(label, nights, cluster):
    """The median of some nights' costs, and the state of the cluster after them."""
    costs = {name: median(night[i] for night in nights) for i, name in enumerate(COSTS)}
    return {"night": label, **costs, **measure(cluster)}


def soak(cluster, control, graph, options):
    """Yields the rows of the table."""
    jobs = graph / "jobs.jsonl"
    nights = []
    for night in range(1, options.nights + 1):
        nights.append(run_night(cluster, jobs, options, options.remove))
        if night % options.every == 0 or night in (5, options.nights):
            yield summary(night, nights, cluster)
            nights = []

    # The host's speed drifts during a soak, so the old cluster takes turns with a new one.
    control.start(graph)
    turns = [
        [run_night(it, jobs, options, options.remove) for it in (cluster, control)] for _ in range(TURNS)
    ]
    old, new = zip(*turns, strict=True)
    yield summary("old, in turns", old, cluster)
    yield summary("new, in turns", new, control)

    run_night(cluster, jobs, options, remove=False)
    cluster.down()
    cluster.up()
    verify_earliest(cluster, graph, graph.parent)
    yield {"night": "restarted", **dict.fromkeys(COSTS, ""), **measure(cluster)}


def verify_earliest(cluster, graph, folder):
    """Checks a sample of the oldest results that are kept against the reference."""
    jobs = [json.loads(line) for line in (graph / "jobs.jsonl").read_text().splitlines()][::VERIFY_EVERY]
    earliest = {job["name"]: job["id"] for job in reversed(cluster.run("jobs"))}
    for job in jobs:
        cluster.run("result", earliest[job["name"]], "--out", folder / "results" / job["name"], "--replace")
    sample = folder / "sample.jsonl"
    sample.write_text("".join(json.dumps(job) + "\n" for job in jobs))
    tables = ["--edges", graph / "edges", "--vertices", graph / "vertices"]
    cluster.run("verify", sample, "--results", folder / "results", *tables)


def show(row, is_first):
    if is_first:
        print("| " + " | ".join(row) + " |\n" + "|---" * len(row) + "|")
    cells = (f"{value:.2f}" if isinstance(value, float) else str(value) for value in row.values())
    print("| " + " | ".join(cells) + " |", flush=True)


def complaints(row, options):
    limits = {
        "node peak MiB": options.memory_mib,
        "threads": MOST_THREADS,
        "descriptors": MOST_DESCRIPTORS,
        "failures": 0,
    }
    return [
        f"night {row['night']}: {name} is {row[name]}" for name, most in limits.items() if row[name] > most
    ]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", default="target/release/phantom")
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--every", type=int, default=60, help="nights between rows")
    parser.add_argument("--edges", default="5e4")
    parser.add_argument("--memory-mib", type=int, default=64)
    parser.add_argument("--remove", action="store_true", help="remove each night's results")
    parser.add_argument("--no-sharing", action="store_true", help="give every job a pass of its own")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        graph = folder / "graph"
        cluster = Cluster(options, folder / "cluster")
        control = Cluster(options, folder / "control")
        cluster.run("generate", "--model", "payments", "--edges", options.edges, "--out", graph)
        rows: list = []
        try:
            cluster.start(graph)
            for row in soak(cluster, control, graph, options):
                show(row, is_first=not rows)
                rows.append(row)
        finally:
            cluster.down()
            control.down()
    sys.exit("\n".join(complaint for row in rows for complaint in complaints(row, options)) or None)


if __name__ == "__main__":
    main()
