#!/usr/bin/env python3
"""Times a load on one host, phase by phase.

    benchmarks/load.py DATA... --binary PATH [--binary PATH] [--nodes 1] [--threads 8] [--memory SIZE]

Each DATA has the folders edges/ and vertices/, or is MODEL:EDGES:PAD_BYTES for a graph that the cluster
generates. A phase ends with a line of the first node's log.
With --lose-at it is repeated, and a node is killed once those shares of its bytes have been sent.
Its bytes are all that crossed the loopback interface meanwhile, so give this a network namespace:

    unshare --net sh -c 'ip link set lo up && benchmarks/load.py ...'
"""

import argparse
import bisect
import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
from datetime import datetime
from pathlib import Path

from comparison.meter import loopback_bytes
from placement import JOB, core_seconds, peak_mib

SAMPLE_SECONDS = 0.01
PHASE = re.compile(r"(\S+)Z DEBUG phantom_(?:ingest|node::load)\S*: (.*)")


def resident_mib(process: Path) -> float:
    return int((process / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 2**20


def sample(processes):
    """The time, the nodes' core-seconds, the bytes that have crossed loopback, and the nodes' memory."""
    return time.time(), sum(map(core_seconds, processes)), loopback_bytes(), sum(map(resident_mib, processes))


def print_row(name, samples):
    seconds, used, sent, _ = (end - start for start, end in zip(samples[0], samples[-1], strict=True))
    most = max(resident for *_, resident in samples)
    print(f"{seconds:6.2f} s {used:6.1f} core-s {sent / 1e6:6.0f} MB {most:6.0f} MiB  {name}", flush=True)


def print_phases(log, samples):
    first = 0
    for moment, name in PHASE.findall(log.read_text()):
        at = datetime.fromisoformat(moment + "+00:00").timestamp()
        last = max(first, min(bisect.bisect(samples, (at,)), len(samples) - 1))
        print_row(name[:110], samples[first : last + 1])
        first = last


def describe_balance(logs: Path) -> str:
    """The emptiest and the fullest node against the mean, by each count of their layouts."""
    text = "".join(log.read_text() for log in logs.glob("coordinator*.log"))
    censuses = "".join(set(re.findall(r"Census \{.*?\}", text)))
    description = ""
    for name in ["vertices", "edge_ends", "slots"]:
        counts = [int(count) for count in re.findall(rf"{name}: (\d+)", censuses)]
        mean = max(sum(counts), 1) / len(counts)
        description += f", {name} {min(counts) / mean:.2f} to {max(counts) / mean:.2f}"
    return description


def input_flags(data: str) -> list[str]:
    if Path(data).exists():
        return [f"--{table}={Path(data, table).resolve()}" for table in ["edges", "vertices"]]
    model, edges, pad_bytes = data.split(":")
    return [f"--model={model}", f"--edges={edges}", f"--pad-bytes={pad_bytes}"]


def measure(options, binary, data, folder, lose_after=None):
    """Returns the bytes that the load has sent. A node is killed once it has sent `lose_after`."""

    def run(*words):
        environment = {**os.environ, "PHANTOM_CLUSTER": folder, "PHANTOM_LOG": "debug"}
        command = [binary, *map(str, words), "--json"]
        return json.loads(subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True).stdout)

    limit = ["--memory", options.memory] if options.memory else []
    run("up", "--dir", folder, "--nodes", options.nodes, "--threads", options.threads, *limit)
    try:
        processes = [Path("/proc", str(node["pid"])) for node in run("status")["nodes"]]
        samples = [sample(processes)]
        has_ended = threading.Event()

        def watch():
            limit = lose_after
            while not has_ended.wait(SAMPLE_SECONDS):
                samples.append(sample(processes))
                if limit is not None and samples[-1][2] - samples[0][2] > limit:
                    limit = None
                    os.kill(int(processes.pop().name), signal.SIGKILL)

        watcher = threading.Thread(target=watch)
        watcher.start()
        try:
            graph = run("load", "g", *input_flags(data), *options.flag)
        finally:
            has_ended.set()
            watcher.join()
        samples.append(sample(processes))
        if options.phases:
            print_phases(Path(folder, "logs", "node-0.log"), samples)
        peak = sum(map(peak_mib, processes))
        summary = f"peak {peak:.0f} MiB, stored {graph['bytes'] / 1e6:.0f} MB, placed {graph['by_community']}"
        if options.slots:
            jobs = Path(folder, "jobs.jsonl")
            jobs.write_text(json.dumps(JOB))
            run("submit", "g", jobs, "--wait", "--groups", 1)
            report = run("report")
            summary += f", {report['mirrors'] + report['phantoms']} message slots"
            summary += describe_balance(Path(folder, "logs"))
        print_row(f"{Path(binary).name} {Path(data).name}: {summary}", samples)
        return samples[-1][2] - samples[0][2]
    finally:
        run("down", "--dir", folder)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", nargs="+")
    parser.add_argument("--flag", action="append", default=[], help="is passed on to `phantom load`")
    parser.add_argument("--slots", action="store_true", help="count the message slots afterwards")
    parser.add_argument("--binary", action="append", required=True)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--memory")
    parser.add_argument("--lose-at", type=float, nargs="+", default=[], metavar="SHARE")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--no-phases", dest="phases", action="store_false")
    options = parser.parse_args()
    for data in options.data:
        for binary in options.binary * options.repeats:
            with tempfile.TemporaryDirectory() as folder:
                usual = measure(options, binary, data, folder)
            for share in options.lose_at:
                with tempfile.TemporaryDirectory() as folder:
                    sent = measure(options, binary, data, folder, share * usual)
                print(f"a loss at {share} makes the bytes {sent / usual:.2f} times as many", flush=True)


if __name__ == "__main__":
    main()
