"""Loses one rack of a local cluster for good in the middle of a batch, and times the return of two copies.

    python3 -m benchmarks.lose_rack --binary target/release/phantom --nodes 300 --racks 15

It prints one line of JSON. Every answer is checked, those from before the loss included.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any


class Cluster:
    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary = binary
        self.environment = os.environ | {"PHANTOM_CLUSTER": str(folder)}

    def ask(self, *words: object) -> Any:
        command = [str(self.binary), *map(str, words), "--json"]
        reply = subprocess.run(command, stdout=subprocess.PIPE, env=self.environment, check=True)
        return json.loads(reply.stdout)

    def count_ended_jobs(self) -> int:
        return sum(job["state"] not in ("queued", "running") for job in self.ask("jobs"))


def lose_rack(cluster: Cluster, folder: Path, args: argparse.Namespace) -> dict[str, Any]:
    graph = ["--model=lifted", f"--edges={args.edges}"]
    cluster.ask("generate", *graph, "--jobs-only", "--out", folder / "night")
    batch = folder / "jobs.jsonl"
    batch.write_text("".join((folder / "night/jobs.jsonl").read_text().splitlines(True)[: args.jobs]))
    cluster.ask("load", "g", *graph)
    cluster.ask("submit", "g", batch)
    while (ended := cluster.count_ended_jobs()) < args.jobs // 4:
        time.sleep(0.2)

    pids = {node["pid"] for node in cluster.ask("status")["nodes"] if node["rack"] == "rack-1"}
    lost_at = time.monotonic()
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    figures: dict[str, Any] = {"nodes_lost": len(pids), "jobs_ended_before": ended, "most_short": 0}
    while True:
        status = cluster.ask("status")
        figures["most_short"] = max(figures["most_short"], status["under_replicated"])
        down = {node["pid"] for node in status["nodes"] if node["state"] != "up"}
        if down >= pids and status["under_replicated"] == 0:
            break
        time.sleep(0.2)
    figures["seconds_to_two_copies"] = round(time.monotonic() - lost_at, 1)
    figures["jobs_ended_by_then"] = cluster.count_ended_jobs()
    while cluster.count_ended_jobs() < args.jobs:
        time.sleep(0.5)
    figures["seconds_to_last_job"] = round(time.monotonic() - lost_at, 1)
    figures["jobs_done"] = sum(job["state"] == "done" for job in cluster.ask("jobs"))
    figures["other_failures"] = sum(
        node["failures"] for node in cluster.ask("status")["nodes"] if node["pid"] not in pids
    )
    print("before the answers are checked:", json.dumps(figures), file=sys.stderr)
    cluster.ask("verify-lifted", "g", batch, *graph)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", type=Path, default="target/release/phantom")
    parser.add_argument("--nodes", type=int, default=300)
    parser.add_argument("--racks", type=int, default=15)
    parser.add_argument("--edges", default="1e7")
    parser.add_argument("--jobs", type=int, default=200, help="how many of the night's to run")
    parser.add_argument("--memory", default="256MiB", help="for each node")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="phantom-rack-") as folder:
        cluster = Cluster(args.binary.resolve(), Path(folder, "cluster"))
        shape = [f"--nodes={args.nodes}", f"--racks={args.racks}", "--threads=1", f"--memory={args.memory}"]
        cluster.ask("up", "--dir", Path(folder, "cluster"), *shape)
        try:
            print(json.dumps(lose_rack(cluster, Path(folder), args)))
        finally:
            cluster.ask("down", "--dir", Path(folder, "cluster"))


if __name__ == "__main__":
    main()
