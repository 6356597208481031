#!/usr/bin/env python3
"""Looks for nights that cost far more than on another binary, or than their jobs one by one.

    benchmarks/cliffs.py BINARY [OTHER_BINARY ...] [--seed 0] [--nights 20] [--cores 8] [--at-once 1]

Night i draws its graph, its batch and its number of nodes from seed + i, and grows until its batch takes
BINARY a second. Each side then runs it at `--groups 1` on a fresh cluster: BINARY, BINARY with
`--no-sharing`, and the others. A side is stopped once it has taken half as long again as BINARY, since it
cannot then be the quickest. The results of a few jobs are compared with BINARY's, if the side got to them.

A night on which BINARY takes over 1.15 times as long as the quickest side runs three more times, and is
judged by the medians of those. The cliffs are listed at the end, each with a command that repeats it. The
exit status is 1 if there is a cliff, or if a side failed or disagreed. Needs numpy, pyarrow and duckdb.
"""

import argparse
import copy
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
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import duckdb
import numpy as np
from deal import write_jobs
from per_algorithm import Cluster
from random_nights import draw_batch, draw_graph

RERUNS = 3
FIRST_EDGES = 500_000
MOST_EDGES = 20_000_000
MOST_JOBS = 400
# A side that takes this many times as long as BINARY is stopped, because it cannot be the quickest.
PATIENCE = 1.5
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
        self.graph = None
        self.batch = []

    def write(self):
        if self.graph is None:
            self.shapes, self.graph = draw_graph(self.options.binary, self.seed, self.edges)
            self.graph.write_tables(self.folder)
        # The batch must not depend on the smaller ones that were drawn before it.
        graph = copy.copy(self.graph)
        graph.random = copy.deepcopy(graph.random)
        self.batch = draw_batch(graph, self.seed, self.jobs)
        write_jobs(self.folder / "jobs.jsonl", self.batch)

    def can_grow(self):
        return self.edges < MOST_EDGES or self.jobs < MOST_JOBS

    def grow(self, factor):
        """Makes the graph larger, or the batch once the graph is at its largest."""
        if self.edges < MOST_EDGES:
            self.edges = min(MOST_EDGES, int(round(self.edges * factor, -4)))
            self.graph = None
        else:
            self.jobs = min(MOST_JOBS, math.ceil(self.jobs * factor))

    @contextmanager
    def cluster(self, side):
        """A fresh cluster that has loaded the graph."""
        cluster = Cluster(side.binary, self.folder / "cluster")
        shape = ["--nodes", self.nodes, "--threads", self.threads, "--failure-timeout", "60s"]
        tables = ["--edges", self.folder / "edges", "--vertices", self.folder / "vertices"]
        try:
            cluster.run("up", "--dir", cluster.folder, *shape)
            cluster.run("load", "graph", *tables)
            yield cluster
        except subprocess.CalledProcessError as error:
            message = error.stderr.decode().strip()[-300:]
            raise RuntimeError(f"{side.name} failed in `{error.cmd[1]}`: {message}") from None
        finally:
            subprocess.run([side.binary, "down", "--dir", cluster.folder], capture_output=True)
            shutil.rmtree(cluster.folder, ignore_errors=True)

    def time(self, cluster, side, timeout):
        """The seconds that the batch takes, or infinity if it is not waited for."""
        submit = ["submit", "graph", self.folder / "jobs.jsonl", *cluster.one_group, *side.flags, "--wait"]
        began = time.monotonic()
        try:
            cluster.run(*submit, timeout=timeout)
        except subprocess.TimeoutExpired:
            return math.inf
        return time.monotonic() - began

    def run(self, side, timeout):
        with self.cluster(side) as cluster:
            return self.time(cluster, side, timeout)

    def download(self, cluster, out):
        """Downloads the results of the compared jobs that are done, and gives their names."""
        compared = {job["name"] for job in self.batch[: self.options.compared]}
        done = [job for job in cluster.run("jobs") if job["name"] in compared and job["state"] == "done"]
        shutil.rmtree(out, ignore_errors=True)
        for job in done:
            cluster.run("result", job["id"], "--out", out / job["name"])
        return {job["name"] for job in done}

    def describe(self):
        algorithms = "+".join(sorted({job["algorithm"] for job in self.batch}))
        return (
            f"seed {self.seed}: {self.shapes} of size {self.edges}, {self.jobs} of {algorithms}, "
            f"on {self.nodes} x {self.threads}"
        )

    def command(self):
        words = [sys.argv[0], self.options.binary, *self.options.others, "--seed", self.seed, "--nights", 1]
        words += ["--cores", self.options.cores, "--edges", self.edges, "--jobs", self.jobs]
        return shlex.join(map(str, words))


def agree(first, second):
    """Whether two folders of Parquet files have the same rows."""
    first, second = (duckdb.read_parquet(str(folder / "*.parquet")) for folder in (first, second))
    if first.columns != second.columns or len(first) != len(second):
        return False
    floors = {"rank": 1 / max(1, len(first)), "score": 1}

    def is_same(name):
        if name in floors:
            return f"abs(a.{name} - b.{name}) <= {TOLERANCE} * greatest(a.{name}, {floors[name]})"
        return f"a.{name} = b.{name}"

    same = " AND ".join(map(is_same, first.columns))
    return len(first.set_alias("a").join(second.set_alias("b"), same, "anti")) == 0


def run_until_long_enough(night, side, out):
    """Grows the night until it takes long enough, unless its size was given.

    Returns its seconds, and the names of the jobs whose results it has put in `out`.
    """
    options = night.options
    while True:
        night.write()
        with night.cluster(side) as cluster:
            seconds = night.time(cluster, side, options.timeout)
            if seconds >= options.seconds or options.edges is not None or not night.can_grow():
                return seconds, night.download(cluster, out)
        night.grow(1.5 * options.seconds / seconds)


def first_runs(night, tested, rivals, problems):
    """Each side's seconds, and how many results were compared.

    Adds to `problems` where a rival fails, or disagrees with `tested`.
    """
    expected = night.folder / "expected"
    found = night.folder / "found"
    seconds = {}
    seconds[tested], answered = run_until_long_enough(night, tested, expected)
    timeout = min(night.options.timeout, PATIENCE * seconds[tested])
    compared = 0
    for side in rivals:
        try:
            with night.cluster(side) as cluster:
                seconds[side] = night.time(cluster, side, timeout)
                names = night.download(cluster, found) & answered
        except RuntimeError as error:
            problems.append(str(error))
        else:
            compared += len(names)
            wrong = (name for name in sorted(names) if not agree(expected / name, found / name))
            problems.extend(f"{side.name} disagrees on {name}" for name in wrong)
        shutil.rmtree(found, ignore_errors=True)
    return seconds, compared


def ratio_to_quickest(seconds, tested):
    """If every rival was stopped, this is an upper bound."""
    if math.isinf(seconds[tested]):
        return math.inf
    rivals = [taken for side, taken in seconds.items() if side != tested]
    return seconds[tested] / min([PATIENCE * seconds[tested], *rivals])


def judge(night):
    options = night.options
    tested = Side("tested", options.binary)
    rivals = [Side("no-sharing", options.binary, ("--no-sharing",))]
    rivals += [Side(Path(other).name, other) for other in options.others]
    problems: list = []
    seconds, compared = first_runs(night, tested, rivals, problems)
    notes = [f"{compared} results compared"]
    if seconds[tested] < options.seconds:
        notes.append("too short")
    if ratio_to_quickest(seconds, tested) > options.ratio:
        notes.append(f"medians of {RERUNS} more runs, after {ratio_to_quickest(seconds, tested):.2f}x")
        # A side that lost even to the tested one's slow run cannot make it a cliff.
        close = [side for side in seconds if seconds[side] <= seconds[tested]]
        reruns = [{side: night.run(side, options.timeout) for side in close} for _ in range(RERUNS)]
        seconds |= {side: median(rerun[side] for rerun in reruns) for side in close}
    ratio = ratio_to_quickest(seconds, tested)
    times = ", ".join(
        f"{side.name} {taken:.2f} s" if math.isfinite(taken) else f"{side.name} stopped"
        for side, taken in seconds.items()
    )
    line = f"{ratio:.2f}x {night.describe()}: {times} ({'; '.join(notes)})"
    return Outcome(line, night.command(), ratio, problems)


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
    parser.add_argument("--compared", type=int, default=3, help="how many jobs' results are compared")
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
