#!/usr/bin/env python3
"""Runs each algorithm once on one host, cut into more and more nodes.

    benchmarks/scale.py run FOLDER NODES... [--edges 1e9] [--mirroring full]
    benchmarks/scale.py verify FOLDER [--edges 1e9]

The reference takes longer to read the graph than a run takes, so results are kept in FOLDER and
verified together.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

BINARY = Path(__file__).parent.parent / "target/release/phantom"
ALGORITHMS = ["bfs", "cc", "kcore", "pagerank", "betweenness"]


def phantom(*arguments: object) -> tuple[Any, float]:
    """Returns a command's answer, and its seconds."""
    start = time.monotonic()
    output = subprocess.check_output([BINARY, "--json", *map(str, arguments)])
    return json.loads(output), time.monotonic() - start


def mebibytes(node: dict[str, Any], field: str) -> float:
    lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) / 1024


def batch(graph: list[str], label: str, scratch: Path) -> str:
    """Traversals start at a source of the graph's own night."""
    phantom("generate", *graph, "--jobs-only", "--out", scratch / "night")
    night = map(json.loads, (scratch / "night/jobs.jsonl").read_text().splitlines())
    given = (job["sources"] for job in night if job["algorithm"] == "betweenness" and "sources" in job)
    sources = next(given)[:1]
    jobs = [{"name": f"{label}-{name}", "algorithm": name} for name in ALGORITHMS]
    jobs[0]["sources"] = jobs[-1]["sources"] = sources
    return "".join(json.dumps(job) + "\n" for job in jobs)


def measure(graph: list[str], size: int, mirroring: str, folder: Path, scratch: Path) -> None:
    # Limits are promises that the nodes do not use up, so together they may exceed the host.
    shape = ["--nodes", size, "--machines", 32, "--memory", f"{220_000 // size}MiB"]
    _, ready = phantom("up", "--dir", scratch / "cluster", "--threads", 1, *shape)
    nodes = phantom("status")[0]["nodes"]
    idle = max(mebibytes(node, "RssAnon") for node in nodes)
    _, load = phantom("load", "g", *graph, "--mirroring", mirroring)
    lines = batch(graph, f"{mirroring}-{size}", scratch)
    (scratch / "five.jsonl").write_text(lines)
    _, seconds = phantom("submit", "g", scratch / "five.jsonl", "--wait", "--no-sharing")
    peak = sum(mebibytes(node, "VmHWM") for node in nodes) / 1024
    evictions = (scratch / "cluster/logs/coordinator-0.log").read_text().count("a node has failed")
    print(f"{size} nodes, {mirroring}: ready {ready:.1f} s, idle {idle:.1f} MiB, load {load:.1f} s,", end=" ")
    print(f"batch {seconds:.1f} s, summed peak RSS {peak:.1f} GiB, {evictions} evictions")

    jobs = phantom("jobs")[0]
    reports = [phantom("report", job["id"])[0] for job in jobs]
    for name, report in zip(ALGORITHMS, reports, strict=True):
        megabytes = report["bytes_sent"] // 10**6
        print(f"  {name} {report['seconds']:.2f} s, {report['supersteps']} steps, {megabytes} MB")
    parts = ["graph", "state", "buffer"]
    peaks = {part: max(report[f"{part}_bytes"] for report in reports) for part in parts}
    print("  GB:", ", ".join(f"{part} {peak / 1e9:.2f}" for part, peak in peaks.items()), flush=True)
    for job in jobs:
        phantom("result", job["id"], "--out", folder / job["name"], "--replace")
    with (folder / "jobs.jsonl").open("a") as all_jobs:
        all_jobs.write(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["run", "verify"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("nodes", type=int, nargs="*")
    parser.add_argument("--edges", default="1e9")
    parser.add_argument("--mirroring", default="partial")
    options = parser.parse_args()
    graph, folder = ["--model", "payments", "--edges", options.edges], options.folder
    if options.action == "verify":
        os.execv(BINARY, [BINARY, "verify", folder / "jobs.jsonl", "--results", folder, *graph])
    for size in options.nodes:
        with tempfile.TemporaryDirectory() as scratch:
            os.environ["PHANTOM_CLUSTER"] = f"{scratch}/cluster"
            try:
                measure(graph, size, options.mirroring, folder, Path(scratch))
            finally:
                phantom("down", "--dir", f"{scratch}/cluster")


if __name__ == "__main__":
    main()
