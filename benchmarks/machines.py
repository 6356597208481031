#!/usr/bin/env python3
"""Times a night on a running cluster of real machines, and prints one line of JSON.

    phantom generate --model chung-lu --edges 3e8 --out DATA        # at the same path on every machine
    benchmarks/machines.py DATA --nodes 16 --out RESULTS
    phantom verify --edges DATA/edges --vertices DATA/vertices --results RESULTS RESULTS/sample.jsonl

The cluster is found as by any client command, through PHANTOM_CLUSTER. The timers cover the load from files,
the forming of groups, and the batch up to durable output. A sample of the results is downloaded afterwards.
"""

import argparse
import json
import random
import subprocess
import tempfile
import threading
import time
from pathlib import Path

GRAPH = "night"


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path, help="the folder that `phantom generate` wrote")
    parser.add_argument("--binary", default="phantom")
    parser.add_argument("--nodes", type=int, required=True, help="wait until this many nodes are up")
    parser.add_argument("--groups", help="passed to `phantom submit`")
    parser.add_argument("--jobs", type=Path, help="another batch than DATA/jobs.jsonl")
    parser.add_argument("--loaded", action="store_true", help="use the snapshot of an earlier run")
    parser.add_argument("--searches", action="store_true", help="time 2-hop searches during the batch")
    parser.add_argument("--out", type=Path, help="download a sample of the results into this folder")
    parser.add_argument("--sample", type=int, default=20)
    parser.add_argument("--seed", type=int, default=0, help="chooses the sample")
    return parser.parse_args()


class Cluster:
    def __init__(self, binary):
        self.binary = binary

    def ask(self, *words):
        command = [self.binary, *map(str, words), "--json"]
        reply = subprocess.run(command, capture_output=True, text=True)
        if reply.returncode != 0:
            raise RuntimeError(f"{' '.join(command)}: {reply.stderr[-2000:]}")
        return json.loads(reply.stdout)

    def time(self, *words):
        start = time.monotonic()
        self.ask(*words)
        return round(time.monotonic() - start, 2)

    def wait_for(self, nodes):
        for _ in range(600):
            if sum(node["state"] == "up" for node in self.ask("status")["nodes"]) >= nodes:
                return
            time.sleep(0.2)
        raise RuntimeError(f"fewer than {nodes} nodes came up")


def time_searches(cluster, jobs, night_is_over, seconds):
    """Submits one 2-hop search after another, as an analyst would in the middle of the night."""
    sources = [source for job in jobs for source in job.get("sources", [])]
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
        while not night_is_over.wait(0.2):
            source = sources[len(seconds) % len(sources)]
            search = {"name": "now", "user": "awake", "algorithm": "bfs", "sources": [source], "max_depth": 2}
            Path(file.name).write_text(json.dumps(search))
            seconds.append(cluster.time("submit", GRAPH, file.name, "--wait"))


def download_sample(cluster, jobs, ids, args):
    sample = random.Random(args.seed).sample(jobs, min(args.sample, len(jobs)))
    args.out.mkdir(parents=True, exist_ok=True)
    (args.out / "sample.jsonl").write_text("".join(json.dumps(job) + "\n" for job in sample))
    for job in sample:
        cluster.ask("result", ids[job["name"]], "--out", args.out / job["name"])


def main():
    args = arguments()
    cluster = Cluster(args.binary)
    batch = args.jobs or args.data / "jobs.jsonl"
    jobs = [json.loads(line) for line in batch.read_text().splitlines()]
    cluster.wait_for(args.nodes)

    record = {"nodes": args.nodes}
    if not args.loaded:
        tables = ["--edges", args.data / "edges", "--vertices", args.data / "vertices"]
        record["load_seconds"] = cluster.time("load", GRAPH, *tables)

    night_is_over = threading.Event()
    search_seconds = []
    analyst = threading.Thread(target=time_searches, args=(cluster, jobs, night_is_over, search_seconds))
    if args.searches:
        analyst.start()
    groups = ["--groups", args.groups] if args.groups else []
    try:
        record["batch_seconds"] = cluster.time("submit", GRAPH, batch, "--wait", *groups)
    finally:
        night_is_over.set()
    if args.searches:
        analyst.join()
        record["search_seconds"] = sorted(search_seconds)

    statuses = {job["name"]: job for job in cluster.ask("jobs")}
    report = cluster.ask("report", "--batch", statuses[jobs[0]["name"]]["batch"])
    for figure in ["groups", "passes", "supersteps", "bytes_sent", "graph_bytes", "state_bytes"]:
        record[figure] = report.get(figure)
    nodes = cluster.ask("status")["nodes"]
    record["summed_peak_bytes"] = sum(node.get("peak_memory") or 0 for node in nodes)
    record["slow"] = {node["id"]: node["slow"] for node in nodes if node.get("slow")}
    print(json.dumps(record), flush=True)

    if args.out:
        download_sample(cluster, jobs, {name: job["id"] for name, job in statuses.items()}, args)


if __name__ == "__main__":
    main()
