#!/usr/bin/env python3
"""Measures the ways of getting results out: a download, an export, and a few picked rows.

    unshare --net --map-root-user sh -c 'ip link set lo up && benchmarks/results.py'

Bytes are those of the loopback device, which is why it wants a network namespace of its own. Each way is run
on the same night's results, and the exported ones are verified.
"""

import argparse
import json
import os
import resource
import shutil
import subprocess
import tempfile
import time
from pathlib import Path


def loopback_bytes():
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


def core_seconds(processes):
    stats = [
        Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split() for process in processes
    ]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def main(options, folder):
    def phantom(*words):
        environment = {**os.environ, "PHANTOM_CLUSTER": str(folder / "cluster")}
        command = [options.binary, "--json", *map(str, words)]
        return json.loads(subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE).stdout)

    def costs():
        client = resource.getrusage(resource.RUSAGE_CHILDREN)
        processor = [core_seconds(status["nodes"]), core_seconds(status["coordinators"])]
        return [time.monotonic(), *processor, client.ru_utime + client.ru_stime, loopback_bytes() / 1e6]

    def measure(name, *words):
        before = costs()
        phantom(*words)
        print(
            f"| {name} |",
            *(f"{after - at:.2f} |" for at, after in zip(before, costs(), strict=True)),
            flush=True,
        )

    graph = ["--model", "payments", "--edges", options.edges]
    phantom("generate", *graph, "--out", folder / "graph")
    night = folder / "graph/jobs.jsonl"
    out = folder / "out"
    phantom("up", "--dir", folder / "cluster", "--nodes", 4, "--threads", 4, "--memory", options.memory)
    try:
        status = phantom("status")
        phantom("load", "g", *graph)
        print("| | seconds | nodes' core-s | leader's | client's | MB sent |\n|---|---|---|---|---|---|")
        measure("the night", "submit", "g", night, "--wait", "--key", "night")
        measure("download it", "submit", "g", night, "--out", out, "--key", "night")
        shutil.rmtree(out)
        measure("export it with `--join`", "export", "--batch", 1, "--join", "--to", out)
        shutil.rmtree(out)
        measure("export it", "export", "--batch", 1, "--to", out)
        measure("export it again", "export", "--batch", 1, "--to", out)
        ranks = max(
            (job for job in phantom("jobs") if job["algorithm"] == "pagerank"), key=lambda job: job["rows"]
        )
        measure("`--top 10 --with risk`", "result", ranks["id"], "--top", 10, "--with", "risk")
        measure(
            "`--top 10001 --with risk`, by the client",
            "result",
            ranks["id"],
            "--top",
            10001,
            "--with",
            "risk",
        )
        print(f"Exported {sum(file.stat().st_size for file in out.glob('*/*')) / 1e6:.0f} MB.", flush=True)
    finally:
        phantom("down", "--dir", folder / "cluster")
    sample = folder / "sample.jsonl"
    sample.write_text("".join(night.read_text().splitlines(keepends=True)[::10]))
    print(f"Verified {len(phantom('verify', sample, '--results', out, *graph))} exported results.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", default="target/release/phantom")
    parser.add_argument("--edges", default="20000000")
    parser.add_argument("--memory", default="1GiB")
    with tempfile.TemporaryDirectory(prefix="phantom-results-") as temporary:
        main(parser.parse_args(), Path(temporary))
