"""Compares binaries on each algorithm's jobs of a night: processor time, bytes, supersteps and peak memory.

    python benchmarks/per_algorithm.py DATA OLD_BINARY NEW_BINARY [--repeats 3] [--only pagerank,night]

DATA is a folder that `phantom generate` wrote. Each binary gets a cluster of its own, and they take turns.
Every pass runs on all nodes. The figures are medians. Answers are not verified here:
`phantom bench` does that.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from pathlib import Path

FIGURES = ("cpu_seconds", "megabytes_sent", "supersteps", "passes", "peak_mebibytes")


class Cluster:
    """A cluster on this host, with the data loaded."""

    def __init__(self, binary, folder):
        self.binary = binary
        self.folder = folder
        usage = subprocess.run(
            [binary, "submit", "--help"], check=True, capture_output=True, text=True
        ).stdout
        self.one_group = ["--groups", 1] if "--groups" in usage else []

    def run(self, *words, timeout=None):
        command = [self.binary, *map(str, words), "--json"]
        environment = {**os.environ, "PHANTOM_CLUSTER": str(self.folder)}
        ended = subprocess.run(command, env=environment, check=True, capture_output=True, timeout=timeout)
        return json.loads(ended.stdout)

    def measure(self, jobs):
        processes = [Path("/proc", str(node["pid"])) for node in self.run("status")["nodes"]]
        for process in processes:
            (process / "clear_refs").write_text("5")  # Resets the peak.
        before = sum(map(cpu_seconds, processes))
        self.run("submit", "graph", jobs, "--wait", *self.one_group)
        spent = sum(map(cpu_seconds, processes)) - before
        peak = sum(map(peak_mebibytes, processes))
        report = self.run("report")
        cost = report.get("cost", report)
        messages = cost.get("message_bytes", cost["bytes_sent"])
        return spent, messages / 1e6, cost["supersteps"], report["passes"], peak


def cpu_seconds(process):
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def peak_mebibytes(process):
    lines = (process / "status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) / 1024


def batches(data):
    """The night's jobs by algorithm, then all of them, then one job that the night lacks."""
    jobs = [json.loads(line) for line in (data / "jobs.jsonl").read_text().splitlines()]
    by_name: dict = {}
    for job in jobs:
        is_decomposition = job["algorithm"] == "kcore" and "k" not in job
        by_name.setdefault("core-numbers" if is_decomposition else job["algorithm"], []).append(job)
    communities = [{"name": "communities", "algorithm": "communities", "iterations": 5}]
    return {**dict(sorted(by_name.items())), "night": jobs, "communities": communities}


def compare(clusters, jobs, repeats):
    runs = [[cluster.measure(jobs) for cluster in clusters] for _ in range(repeats)]
    for column, figure in enumerate(FIGURES):
        medians = [statistics.median(run[which][column] for run in runs) for which in range(len(clusters))]
        yield f"{figure} " + " / ".join(f"{median:.5g}" for median in medians)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", type=lambda names: names.split(","))
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--threads", type=int, default=2)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        clusters = [Cluster(binary, Path(scratch, str(i))) for i, binary in enumerate(args.binaries)]
        try:
            for cluster in clusters:
                shape = ["--nodes", args.nodes, "--threads", args.threads, "--failure-timeout", "60s"]
                cluster.run("up", "--dir", cluster.folder, *shape)
                cluster.run(
                    "load", "graph", "--edges", args.data / "edges", "--vertices", args.data / "vertices"
                )
            for name, jobs in batches(args.data).items():
                if args.only is None or name in args.only:
                    file = Path(scratch, "jobs.jsonl")
                    file.write_text("".join(json.dumps(job) + "\n" for job in jobs))
                    print(f"{name:13}", ", ".join(compare(clusters, file, args.repeats)), flush=True)
        finally:
            for cluster in clusters:
                subprocess.run([cluster.binary, "down", "--dir", cluster.folder], capture_output=True)


if __name__ == "__main__":
    main()
