import argparse
import collections
import itertools
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path

from audit.testbed import network

from . import __doc__ as description
from .cluster import Cluster

GRAPH = "night"
START_SECONDS = 300
REPORT_SECONDS = 20
DONE_BEFORE_THE_KILL = 20


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", type=Path, default="target/release/phantom", help="the build to try")
    parser.add_argument("--edges", type=float, default=1e7)
    parser.add_argument("--nodes", type=int, default=48)
    parser.add_argument("--memory", default="512MiB")
    parser.add_argument("--mbit", type=int, default=1, help="what each node's link carries, each way")
    parser.add_argument("--stay", type=float, default=5, help="for how many seconds one machine is slow")
    parser.add_argument("--minutes", type=float, default=60, help="when the night counts as never ending")
    parser.add_argument("--scratch", type=Path, help="where the nodes' folders go")
    parser.add_argument("--logs", type=Path, help="a folder in which to keep the processes' logs")
    return parser.parse_args()


def steal_time(nodes: list[subprocess.Popen[bytes]], stay: float, is_over: threading.Event) -> None:
    """Lets one node after another run for only 20 ms in each 100."""
    for node in itertools.cycle(nodes):
        end = time.monotonic() + stay
        while time.monotonic() < end:
            node.send_signal(signal.SIGSTOP)
            time.sleep(0.08)
            node.send_signal(signal.SIGCONT)
            if is_over.wait(0.02):
                return


def follow(cluster: Cluster, commands: list[subprocess.Popen[bytes]], minutes: float) -> None:
    """Reports until the commands have succeeded, and kills one machine on the way."""
    start = time.monotonic()
    victim = list(cluster.nodes.values())[len(cluster.nodes) // 2]
    while True:
        time.sleep(REPORT_SECONDS)
        endings = [command.poll() for command in commands]
        states = collections.Counter(job["state"] for job in cluster.ask("jobs") or [])
        if states["done"] >= DONE_BEFORE_THE_KILL and None in endings:
            victim.kill()
            victim.wait()
        seconds = round(time.monotonic() - start)
        faults = {"called_slow": cluster.logged("a node is slow"), "silences": cluster.logged("was silent")}
        print(json.dumps({"seconds": seconds, **states, "up": cluster.nodes_up(), **faults}), flush=True)
        if any(endings):
            sys.exit("the load or a job failed")
        if None not in endings:
            break
        if seconds > 60 * minutes:
            sys.exit("the night did not end")
    if victim.returncode != -signal.SIGKILL:
        sys.exit("the night ended before a machine was killed; give it more edges")


def run(cluster: Cluster, args: argparse.Namespace) -> None:
    deadline = time.monotonic() + START_SECONDS
    while cluster.nodes_up() < args.nodes:
        if time.monotonic() > deadline:
            sys.exit(f"the nodes were not all up after {START_SECONDS} s")
        time.sleep(1)
    cluster.ask("catalogue", "init")
    graph = ["--model=lifted", f"--edges={int(args.edges)}", "--pad-bytes=128"]
    cluster.ask("generate", *graph, "--jobs-only", "--out", cluster.folder / "jobs")
    jobs = cluster.folder / "jobs/jobs.jsonl"

    with ExitStack() as faults:
        for name in cluster.nodes:
            faults.enter_context(network.throttled(name, args.mbit))
        is_over = threading.Event()
        faults.callback(is_over.set)
        threading.Thread(target=steal_time, args=(list(cluster.nodes.values()), args.stay, is_over)).start()
        batch = cluster.begin("submit", GRAPH, jobs, "--wait", "--await-load=1m")
        follow(cluster, [batch, cluster.begin("load", GRAPH, *graph)], args.minutes)

    if cluster.begin("verify-lifted", GRAPH, jobs, *graph).wait():
        sys.exit((cluster.folder / "verify-lifted.log").read_text()[-2000:])
    print(json.dumps({"verified": True}))


def main() -> None:
    args = arguments()
    network.isolate()
    with tempfile.TemporaryDirectory(
        prefix="phantom-night-", dir=args.scratch, ignore_cleanup_errors=True
    ) as folder:
        try:
            run(Cluster(args.binary.resolve(), Path(folder), args.nodes, args.memory), args)
        finally:
            if args.logs:
                args.logs.mkdir(parents=True, exist_ok=True)
                for log in Path(folder).glob("*.log"):
                    shutil.copy(log, args.logs)


main()
