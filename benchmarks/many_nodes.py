"""Times the first jobs of a night on one host, cut into more and more nodes in racks.

    python3 -m benchmarks.many_nodes --binary target/release/phantom 32 300 1000

It prints one line of JSON for each size. Every answer is checked.
"""

import argparse
import json
import os
import tempfile
import time
from pathlib import Path
from typing import Any

from benchmarks.lose_rack import Cluster

NODES_A_RACK = 20


def core_seconds(pids: list[int]) -> float:
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def measure(cluster: Cluster, folder: Path, args: argparse.Namespace) -> dict[str, Any]:
    graph = ["--model=lifted", f"--edges={args.edges}"]
    cluster.ask("generate", *graph, "--jobs-only", "--out", folder / "night")
    batch = folder / "jobs.jsonl"
    batch.write_text("".join((folder / "night/jobs.jsonl").read_text().splitlines(True)[: args.jobs]))
    pids = [node["pid"] for node in cluster.ask("status")["nodes"]]
    figures: dict[str, Any] = {"nodes": len(pids)}
    groups = [f"--groups={args.groups}"] if args.groups else []
    for name, words in ("load", graph), ("submit", [str(batch), "--wait", *groups]):
        start, used = time.monotonic(), core_seconds(pids)
        cluster.ask(name, "g", *words)
        figures[f"{name}_seconds"] = round(time.monotonic() - start, 1)
        figures[f"{name}_core_seconds"] = round(core_seconds(pids) - used)
    figures["load_average"] = round(os.getloadavg()[0])
    figures["failures"] = sum(node["failures"] for node in cluster.ask("status")["nodes"])
    reports = [(job["algorithm"], cluster.ask("report", job["id"])) for job in cluster.ask("jobs")]
    figures["passes"] = sorted({(name, it["supersteps"], round(it["seconds"], 1)) for name, it in reports})
    cluster.ask("verify-lifted", "g", batch, *graph)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("nodes", type=int, nargs="+")
    parser.add_argument("--binary", type=Path, default="target/release/phantom")
    parser.add_argument("--edges", default="1e8")
    parser.add_argument("--jobs", type=int, default=10, help="how many of the night's to run")
    parser.add_argument("--groups", type=int, help="the scheduler chooses unless this is given")
    args = parser.parse_args()
    for nodes in args.nodes:
        with tempfile.TemporaryDirectory(prefix="phantom-nodes-") as folder:
            cluster = Cluster(args.binary.resolve(), Path(folder, "cluster"))
            # Limits are promises that the nodes do not use up, so together they may exceed the host.
            shape = [f"--nodes={nodes}", f"--racks={max(2, nodes // NODES_A_RACK)}", "--threads=1"]
            cluster.ask("up", "--dir", Path(folder, "cluster"), *shape, f"--memory={220_000 // nodes}MiB")
            try:
                print(json.dumps(measure(cluster, Path(folder), args)), flush=True)
            finally:
                cluster.ask("down", "--dir", Path(folder, "cluster"))


main()
