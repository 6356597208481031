"""Times one node with many threads: how busy a night keeps it, and each algorithm's jobs together and alone.

    python benchmarks/one_node.py BINARY [--model chung-lu] [--edges 1e8] [--threads 32]

The graph is generated inside the node. Answers are not verified here: `phantom bench` does that.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from per_algorithm import Cluster, batches, cpu_seconds


def timed(cluster, threads, *command):
    """Runs a command, and describes how long it took and how busy it kept the node."""
    process = Path("/proc", str(cluster.run("status")["nodes"][0]["pid"]))
    cpu_before = cpu_seconds(process)
    began = time.monotonic()
    cluster.run(*command)
    seconds = time.monotonic() - began
    cpu = cpu_seconds(process) - cpu_before
    return f"{seconds:.2f} s, {cpu:.1f} core-s, {cpu / seconds / threads:.0%} busy"


def lone_jobs(night):
    """One unfiltered job of each kind."""
    source = next(job["sources"][:1] for job in night["bfs"] if "where" not in job)
    return {
        "bfs": {"algorithm": "bfs", "sources": source},
        "cc": {"algorithm": "cc"},
        "pagerank": {"algorithm": "pagerank"},
        "8-core": {"algorithm": "kcore", "k": 8},
        "core-numbers": {"algorithm": "kcore"},
        "betweenness": {"algorithm": "betweenness", "sources": source},
    }


def write(file, jobs):
    file.write_text("".join(json.dumps(job) + "\n" for job in jobs))
    return file


def least_compute_seconds(cluster, file):
    def once():
        cluster.run("submit", "graph", file, "--wait")
        return cluster.run("report", cluster.run("jobs")[-1]["id"])["compute_seconds"]

    return min(once() for _ in range(3))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--model", default="chung-lu")
    parser.add_argument("--edges", default="1e8")
    parser.add_argument("--threads", type=int, default=32)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(args.binary, Path(scratch, "cluster"))
        file = Path(scratch, "batch.jsonl")
        graph = ["--model", args.model, "--edges", args.edges]
        cluster.run("generate", *graph, "--jobs-only", "--out", Path(scratch, "data"))
        night = batches(Path(scratch, "data"))
        del night["communities"]
        try:
            cluster.run("up", "--dir", cluster.folder, "--nodes", 1, "--threads", args.threads)
            print("load", timed(cluster, args.threads, "load", "graph", *graph))
            for name, jobs in night.items():
                print(name, timed(cluster, args.threads, "submit", "graph", write(file, jobs), "--wait"))
            for name, job in lone_jobs(night).items():
                seconds = least_compute_seconds(cluster, write(file, [{"name": name, **job}]))
                print(f"lone {name} {seconds:.3f} s", flush=True)
        finally:
            subprocess.run([args.binary, "down", "--dir", cluster.folder], capture_output=True)


if __name__ == "__main__":
    main()
