"""Peers that are only timed, since their questions or their answers are not quite Phantom's.

Each is a generator that loads the payments, yields, and then searches. It runs in a process of its own,
so that it can be stopped.
"""

import importlib
import multiprocessing
import subprocess
import time
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from pathlib import Path

import pandas as pd

from .host import CORES, Host, Job
from .oracle import passing

Peer = Callable[[pd.DataFrame, Job], Iterator[None]]


def write_rows(host: Host, job: Job) -> tuple[Path, Job]:
    """Writes the job's rows in time order, with small ids and times, and gives the job such sources."""
    path = host.folder / "rows.txt"
    host.db.sql(f"""CREATE OR REPLACE TABLE numbered AS SELECT *, row_number() OVER () - 1 AS n FROM accounts;
        COPY (SELECT a.n, b.n, epoch(ts - TIMESTAMP '2026-03-01')::INT + 1 FROM {passing(job)}
            JOIN numbered a ON a.id = src JOIN numbered b ON b.id = dst ORDER BY ts
        ) TO '{path}' (HEADER FALSE, DELIMITER ' ')""")
    sources = host.db.sql(f"SELECT n FROM numbered WHERE {job.get('sources_where', 'FALSE')}").fetchall()
    return path, job | {"sources": [source for (source,) in sources]}


def raphtory(rows: pd.DataFrame, job: Job) -> Iterator[None]:
    library = importlib.import_module("raphtory")
    graph = library.Graph()
    graph.load_edges(rows, time="ts", src="src", dst="dst")
    yield
    library.algorithms.temporally_reachable_nodes(graph, job.get("max_depth", 100), 0, job["sources"])


def snapml(rows: pd.DataFrame, job: Job, pattern: str) -> Iterator[None]:
    finder = importlib.import_module("snapml").GraphFeaturePreprocessor()
    window = job["window"]
    settings = {"num_threads": CORES, "vertex_stats": False, "fan": False, "lc-cycle_len": job["max_length"]}
    bins = list(range(2, job["max_length"] + 1))
    finder.set_params(settings | {pattern: True, f"{pattern}_tw": window, f"{pattern}_bins": bins})
    numbered = rows.reset_index().to_numpy(float)
    yield
    finder.transform(numbered)


def snapml_of_any_length(rows: pd.DataFrame, job: Job) -> Iterator[None]:
    return snapml(rows, job, "temp-cycle")


def snapml_in_any_order(rows: pd.DataFrame, job: Job) -> Iterator[None]:
    return snapml(rows, job, "lc-cycle")


PEERS: dict[str, list[Peer]] = {
    "temporal_reach": [raphtory],
    "cycles": [snapml_of_any_length, snapml_in_any_order],
}


def search(peer: Peer, rows: Path, job: Job, parent: Connection) -> None:
    for _ in peer(pd.read_csv(rows, sep=" ", names=["src", "dst", "ts"]), job):
        parent.send("loaded")
    parent.send("done")


def time_library(peer: Peer, rows: Path, job: Job, patience: float) -> str:
    news, parent = multiprocessing.Pipe()
    process = multiprocessing.get_context("spawn").Process(target=search, args=(peer, rows, job, parent))
    process.start()
    parent.close()
    try:
        news.recv()
        began = time.monotonic()
        has_ended = news.poll(patience) and news.recv()
        return f"{'' if has_ended else 'stopped after '}{time.monotonic() - began:.2f}"
    finally:
        process.kill()


def time_ibm(program: Path, rows: Path, job: Job, patience: float, flags: str) -> str:
    """It finds cycles in time order of any length."""
    command = [str(program), "-f", str(rows), "-n", str(CORES), "-tws", str(job["window"]), *flags.split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        lines = process.stdout
        assert lines
        next(line for line in lines if line.startswith("Graph read"))
        try:
            process.wait(patience)
        except subprocess.TimeoutExpired:
            process.kill()
            return f"stopped after {patience:.2f}"
        return next(line for line in lines if line.startswith("Total time")).split()[2]
