"""Slows one machine of a cluster in network namespaces, and times how soon it is found and taken back.

    python3 -m benchmarks.slow_machine --binary target/release/phantom link disk core stopped none

It prints one line of JSON for each ailment. `none` shows whether a busy cluster blames a healthy machine.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import contextmanager, nullcontext
from pathlib import Path

from audit.testbed import network

from . import slow_disk

HEALTHY_LINK = "3200mbit"
SLOW_LINK = "200mbit"
SLOW_DISK_MEGABYTES = 10
VICTIM = 1


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("ailments", nargs="+", choices=["link", "disk", "core", "stopped", "none"])
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--machines", type=int, default=6)
    parser.add_argument("--threads", default="4")
    parser.add_argument("--edges", default="2e7")
    parser.add_argument("--after", type=float, default=2, help="seconds into the batch; 0 is before it")
    parser.add_argument("--log", type=Path, default=os.devnull, help="where the coordinator's log goes")
    return parser.parse_args()


def limit_link(number, rate):
    limit = f"root tbf rate {rate} burst 1mb latency 50ms"
    network.shell(f"tc qdisc replace dev m{number} {limit}; tc -n m{number} qdisc replace dev eth0 {limit}")


class Cluster:
    def __init__(self, options, folder):
        self.binary = options.binary.resolve()
        self.folder = folder
        subprocess.run(
            [self.binary, "credentials", "--out", folder / "keys"], check=True, capture_output=True
        )
        os.environ["PHANTOM_CLUSTER"] = f"http://{network.CLIENTS}:7400"
        os.environ["PHANTOM_TOKEN_FILE"] = str(folder / "keys/token")
        shim = slow_disk.build(folder, SLOW_DISK_MEGABYTES)
        subprocess.Popen(self.process("coordinator", "leader", network.CLIENTS), stderr=options.log.open("w"))
        for number in range(options.machines):
            name = f"m{number}"
            address = f"10.9.0.{number + 1}"
            network.plug_in(name, address)
            limit_link(number, HEALTHY_LINK)
            node = self.process("node", name, address) + ["--join", f"{network.CLIENTS}:7401"]
            node += ["--threads", options.threads]
            environment = os.environ | slow_disk.environment(shim, folder / f"slow-{number}")
            subprocess.Popen(network.inside(name) + node, env=environment, stderr=subprocess.DEVNULL)
        while len(self.nodes()) < options.machines:
            time.sleep(0.2)
        self.ask("catalogue", "init")

    def process(self, role, name, address):
        argv = [self.binary, role, "--name", name, "--machine", name, "--dir", self.folder / name]
        return argv + ["--credentials", self.folder / "keys", "--bind", address, "--tls", "off"]

    def ask(self, *words):
        reply = subprocess.run([self.binary, *words, "--json"], stdout=subprocess.PIPE, check=True)
        return json.loads(reply.stdout)

    def nodes(self):
        return self.ask("status")["nodes"]

    def slow(self):
        return {node["id"]: node["slow"] for node in self.nodes() if node["slow"]}


@contextmanager
def link(cluster, pid):
    limit_link(VICTIM, SLOW_LINK)
    yield
    limit_link(VICTIM, HEALTHY_LINK)


@contextmanager
def disk(cluster, pid):
    flag = cluster.folder / f"slow-{VICTIM}"
    flag.touch()
    yield
    flag.unlink()


@contextmanager
def core(cluster, pid):
    def pin(cores):
        subprocess.run(["taskset", "-apc", ",".join(map(str, cores)), str(pid)], capture_output=True)

    cores = os.sched_getaffinity(0)
    pin([min(cores)])
    yield
    pin(cores)


@contextmanager
def stopped(cluster, pid):
    over = threading.Event()

    def stop_and_go():
        while not over.wait(0.01):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.09)
            os.kill(pid, signal.SIGCONT)

    threading.Thread(target=stop_and_go).start()
    yield
    over.set()


AILMENTS: dict = {
    "link": link,
    "disk": disk,
    "core": core,
    "stopped": stopped,
    "none": lambda *_: nullcontext(),
}


def trial(cluster, ailment, after):
    """Runs the night with an ailment, and waits afterwards until no node is slow."""
    submit = [cluster.binary, "submit", "g", cluster.folder / "data/jobs.jsonl", "--wait"]
    quiet: dict = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    pid = cluster.nodes()[VICTIM]["pid"]
    started = time.monotonic()
    batch = subprocess.Popen(submit, **quiet) if after else None
    time.sleep(after)
    found: dict = {}
    with AILMENTS[ailment](cluster, pid):
        began = time.monotonic()
        batch = batch or subprocess.Popen(submit, **quiet)
        while batch.poll() is None:
            for node, why in cluster.slow().items():
                found.setdefault(node, [round(time.monotonic() - began, 1), why])
            time.sleep(0.1)
    ended = time.monotonic()
    while cluster.slow():
        time.sleep(0.1)
    seconds = {"batch": round(ended - started, 1), "back after": round(time.monotonic() - ended, 1)}
    return {"ailment": ailment, "exit": batch.returncode, "found after": found, **seconds}


def main():
    options = arguments()
    network.isolate()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        data = Path(name) / "data"
        cluster = Cluster(options, Path(name))
        cluster.ask("generate", "--model", "chung-lu", "--edges", options.edges, "--out", data)
        cluster.ask("load", "g", "--edges", data / "edges", "--vertices", data / "vertices")
        for ailment in options.ailments:
            print(json.dumps(trial(cluster, ailment, options.after)), flush=True)


if __name__ == "__main__":
    main()
