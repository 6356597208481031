#!/usr/bin/env python3
"""Looks for nights that cost far more than on another binary, or than their jobs one by one.

    benchmarks/cliffs.py BINARY [OTHER_BINARY ...] [--seed 0] [--nights 20] [--cores 8] [--at-once 1]

Night i draws its graph, its batch and its number of nodes from seed + i, and grows until its batch takes
BINARY a second. Each side then runs it at `--groups 1` on a fresh cluster: BINARY, BINARY with
`--no-sharing`, and the others. Every row of every side's results is compared with BINARY's.

A night on which BINARY takes over 1.15 times as long as the quickest side runs three more times, and is
judged by the medians of those. The cliffs are listed at the end, each with a command that repeats it. The
exit status is 1 if there is a cliff, or if a side failed or disagreed. Needs numpy, pyarrow and duckdb.
"""

import argparse
import math
import multiprocessing
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import numpy as np
import pyarrow.parquet as pq
from deal import write_jobs
from per_algorithm import Cluster
from random_nights import draw_batch, draw_graph

RERUNS = 3
FIRST_EDGES = 500_000
MOST_EDGES = 20_000_000
MOST_JOBS = 400
# A side that takes this many times as long as BINARY is stopped, because it cannot be the quickest.
PATIENCE = 20
# Each of two answers may be off by the error that the interface allows.
TOLERANCE = 2e-6


@dataclass(frozen=True)
class Side:
    name: str
    binary: str
    flags: tuple = ()


@dataclass
class Outcome:
    line: str
    command: str
    ratio: float
    problems: list


class Night:
    """A seed's graph and batch as files in a folder, and the shape of the cluster that runs them."""

    def __init__(self, options, seed, folder):
        random = np.random.default_rng([seed, 3])
        self.options = options
        self.seed = seed
        self.folder = folder
        self.nodes = math.gcd(int(random.choice([1, 1, 2, 4, 8])), options.cores)
        self.threads = options.cores // self.nodes
        self.jobs = options.jobs or int(random.choice([1, 3, 10, 30, 100, 200]))
        self.edges = options.edges or FIRST_EDGES
        self.shapes = None
        self.batch = []

    def write(self):
        self.shapes, graph = draw_graph(self.options.binary, self.seed, self.edges)
        self.batch = draw_batch(graph, self.seed, self.jobs)
        graph.write_tables(self.folder)
        write_jobs(self.folder / "jobs.jsonl", self.batch)

    def can_grow(self):
        return self.edges < MOST_EDGES or self.jobs < MOST_JOBS

    def grow(self, factor):
        """Makes the graph larger, or the batch once the graph is at its largest."""
        if self.edges < MOST_EDGES:
            self.edges = min(MOST_EDGES, int(round(self.edges * factor, -4)))
        else:
            self.jobs = min(MOST_JOBS, math.ceil(self.jobs * factor))

    def run(self, side, timeout, out=None, download_after=0):
        """The seconds that the batch takes on a fresh cluster, or infinity if it was stopped.

        The results go to `out`, if the batch took at least `download_after` seconds.
        """
        cluster = Cluster(side.binary, self.folder / "cluster")
        submit = ["submit", "graph", self.folder / "jobs.jsonl", "--key", "night", *cluster.one_group]
        shape = ["--nodes", self.nodes, "--threads", self.threads, "--failure-timeout", "60s"]
        tables = ["--edges", self.folder / "edges", "--vertices", self.folder / "vertices"]
        try:
            cluster.run("up", "--dir", cluster.folder, *shape)
            cluster.run("load", "graph", *tables)
            began = time.monotonic()
            cluster.run(*submit, *side.flags, "--wait", timeout=timeout)
            seconds = time.monotonic() - began
            if out and seconds >= download_after:
                # The key joins the batch that has just ended, so this only downloads.
                cluster.run(*submit, *side.flags, "--out", out)
            return seconds
        except subprocess.TimeoutExpired:
            return math.inf
        except subprocess.CalledProcessError as error:
            message = error.stderr.decode().strip()[-300:]
            raise RuntimeError(f"{side.name} failed in `{error.cmd[1]}`: {message}") from None
        finally:
            subprocess.run([side.binary, "down", "--dir", cluster.folder], capture_output=True)
            shutil.rmtree(cluster.folder, ignore_errors=True)

    def describe(self):
        algorithms = "+".join(sorted({job["algorithm"] for job in self.batch}))
        return (
            f"seed {self.seed}: {self.shapes} of size {self.edges:.2g}, {self.jobs} of {algorithms}, "
            f"on {self.nodes} x {self.threads}"
        )

    def command(self):
        words = [sys.argv[0], self.options.binary, *self.options.others, "--seed", self.seed, "--nights", 1]
        words += ["--cores", self.options.cores, "--edges", self.edges, "--jobs", self.jobs]
        return shlex.join(map(str, words))


def read_result(folder):
    """A result's columns, in the order of its ids."""
    table = pq.read_table(list(map(str, folder.glob("*.parquet"))))
    order = np.argsort(table["id"].to_numpy())
    return {name: table[name].to_numpy()[order] for name in table.column_names}


def agree(first, second):
    if first.keys() != second.keys() or len(first["id"]) != len(second["id"]):
        return False
    floors = {"rank": 1 / max(1, len(first["id"])), "score": 1}
    for name, values in first.items():
        allowed = TOLERANCE * np.maximum(values, floors[name]) if name in floors else 0
        if not np.all(np.abs(values - second[name]) <= allowed):
            return False
    return True


def disagreements(night, first, second):
    names = (job["name"] for job in night.batch)
    return [name for name in names if not agree(read_result(first / name), read_result(second / name))]


def run_until_long_enough(night, side, out):
    """Grows the night until it takes long enough, unless its size was given. Returns its seconds."""
    options = night.options
    while True:
        night.write()
        is_final = options.edges is not None or not night.can_grow()
        enough = 0 if is_final else options.seconds
        seconds = night.run(side, options.timeout, out, download_after=enough)
        if seconds >= enough:
            return seconds
        night.grow(min(8, 1.5 * enough / seconds))


def first_runs(night, tested, rivals, problems):
    """Each side's seconds. Adds to `problems` where a rival fails, or disagrees with `tested`."""
    expected = night.folder / "expected"
    found = night.folder / "found"
    seconds = {tested: run_until_long_enough(night, tested, expected)}
    has_answers = math.isfinite(seconds[tested])
    timeout = min(night.options.timeout, PATIENCE * max(1, seconds[tested]))
    for side in rivals:
        try:
            seconds[side] = night.run(side, timeout, found if has_answers else None)
        except RuntimeError as error:
            problems.append(str(error))
        if has_answers and math.isfinite(seconds.get(side, math.inf)):
            if names := disagreements(night, expected, found):
                problems.append(f"{side.name} disagrees on {len(names)} jobs, such as {names[0]}")
        shutil.rmtree(found, ignore_errors=True)
    return seconds


def ratio_to_quickest(seconds, tested):
    quickest = min((taken for side, taken in seconds.items() if side != tested), default=math.inf)
    return seconds[tested] / quickest if math.isfinite(seconds[tested]) else math.inf


def judge(night):
    options = night.options
    tested = Side("tested", options.binary)
    rivals = [Side("no-sharing", options.binary, ("--no-sharing",))]
    rivals += [Side(other, other) for other in options.others]
    problems = []
    seconds = first_runs(night, tested, rivals, problems)
    note = ""
    if ratio_to_quickest(seconds, tested) > options.ratio:
        # The sides that were clearly slower than the tested one cannot make it a cliff.
        close = [side for side in seconds if seconds[side] <= 1.5 * seconds[tested]]
        reruns = [{side: night.run(side, options.timeout) for side in close} for _ in range(RERUNS)]
        seconds |= {side: median(rerun[side] for rerun in reruns) for side in close}
        note = f" (medians of {RERUNS} more runs)"
    ratio = ratio_to_quickest(seconds, tested)
    times = ", ".join(
        f"{side.name} {taken:.2f} s" if math.isfinite(taken) else f"{side.name} stopped and not compared"
        for side, taken in seconds.items()
    )
    return Outcome(f"{ratio:.2f}x {night.describe()}: {times}{note}", night.command(), ratio, problems)


def try_seed(options, seed):
    with tempfile.TemporaryDirectory(prefix="phantom-cliffs-") as scratch:
        night = Night(options, seed, Path(scratch))
        try:
            return judge(night)
        except RuntimeError as error:
            return Outcome(f"failed {night.describe()}", night.command(), 0, [str(error)])


def take_cores(core_sets):
    """Confines this worker, and so the clusters that it starts, to cores that no other worker has."""
    os.sched_setaffinity(0, core_sets.get())


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary", help="the binary under test")
    parser.add_argument("others", nargs="*", help="binaries to compare it with")
    parser.add_argument("--seed", type=int, default=0, help="the first night's seed")
    parser.add_argument("--nights", type=int, default=20)
    parser.add_argument("--cores", type=int, default=8, help="for each night's cluster")
    parser.add_argument("--at-once", type=int, default=1, help="how many nights run, on disjoint cores")
    parser.add_argument("--seconds", type=float, default=1, help="how long a night must take")
    parser.add_argument("--ratio", type=float, default=1.15, help="above which a night is a cliff")
    parser.add_argument("--timeout", type=float, default=120, help="seconds after which a batch is stopped")
    parser.add_argument("--edges", type=int, help="the size of the graph, which then does not grow")
    parser.add_argument("--jobs", type=int, help="the size of the batch")
    options = parser.parse_args()
    if not 1 <= options.cores * options.at_once <= len(os.sched_getaffinity(0)):
        parser.error(f"--cores times --at-once must be from 1 to {len(os.sched_getaffinity(0))}")
    return options


def main():
    options = parse_options()
    context = multiprocessing.get_context("spawn")
    cores = sorted(os.sched_getaffinity(0))
    core_sets = context.Queue()
    for worker in range(options.at_once):
        core_sets.put(cores[worker * options.cores :][: options.cores])
    seeds = range(options.seed, options.seed + options.nights)
    outcomes = []
    with ProcessPoolExecutor(options.at_once, context, take_cores, (core_sets,)) as pool:
        try:
            for future in as_completed([pool.submit(try_seed, options, seed) for seed in seeds]):
                outcomes.append(future.result())
                print(outcomes[-1].line, *outcomes[-1].problems, sep="\n    ", flush=True)
        finally:
            pool.shutdown(cancel_futures=True)
    cliffs = [outcome for outcome in outcomes if outcome.ratio > options.ratio]
    wrong = [outcome for outcome in outcomes if outcome.problems]
    print(
        f"\n{len(cliffs)} of {len(outcomes)} nights took over {options.ratio} times the quickest side's time."
    )
    for outcome in sorted(cliffs, key=lambda outcome: -outcome.ratio):
        print(outcome.line, outcome.command, sep="\n    ")
    print(f"\n{len(wrong)} had a side that failed or disagreed.")
    for outcome in wrong:
        print(outcome.line, *outcome.problems, outcome.command, sep="\n    ")
    return 1 if cliffs or wrong else 0


if __name__ == "__main__":
    sys.exit(main())
