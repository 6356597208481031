"""Single jobs beside their peers. The first run that is timed has `--no-sharing`, and so no cache.

Later ones find the weights or the times of the last in the cache, so searches are also timed with new ones.
"""

import re
import time
from argparse import Namespace
from pathlib import Path

from . import graph_peers, oracle, peers
from .host import Cost, Host, Job

HALF = "ts >= TIMESTAMP '2026-03-08' AND ts < TIMESTAMP '2026-03-23'"

# A peer is stopped once it has taken so many times as long as Phantom's slowest run.
PATIENCE = {"temporal_reach": 20, "cycles": 4}


def questions(source: int) -> dict[str, Job]:
    reach = {"algorithm": "temporal_reach", "sources_where": f"id = {source}", "time": "ts"}
    rings = {"algorithm": "cycles", "max_length": 5, "time": "ts", "window": 86_400}
    takings = {"taken": "sum(amount)", "most": "max(amount)", "alike": "sum(other.device = self.device)"}
    return {
        "sum": {"algorithm": "aggregate", "values": {"paid": "sum(amount)"}},
        "sum-of-risk": {
            "algorithm": "aggregate",
            "values": {"v": "sum(amount * other.risk)"},
            "edge_where": HALF,
        },
        "takings": {"algorithm": "aggregate", "direction": "in", "values": takings, "edge_where": HALF},
        "degree": {"algorithm": "degree", "weight": "amount"},
        "summary": {"algorithm": "summary", "by": "device", "values": {"n": "count(*)", "v": "avg(risk)"}},
        "summary-by-country": {
            "algorithm": "summary",
            "by": "country",
            "values": {"n": "count(*)", "v": "avg(risk)"},
        },
        "reach": reach,
        "reach-in-3": reach | {"max_depth": 3},
        "rings-above-500": rings | {"edge_where": "amount > 500"},
        "rings": rings,
        "sssp": {"algorithm": "sssp", "sources": [source], "weight": "amount"},
        "scc": {"algorithm": "scc"},
        "triangles": {"algorithm": "triangles"},
        "leiden": {"algorithm": "leiden"},
    }


def run(host: Host, rows: int, options: Namespace) -> None:
    host.generate(rows)
    tables = host.tables(host.data / "edges")
    host.run("load", "graph", *tables)
    host.db.sql("CREATE TABLE payments AS FROM stored")
    [(source,)] = host.db.sql("SELECT src FROM payments ORDER BY ts, src LIMIT 1").fetchall()
    unchecked = []
    for name, job in questions(source).items():
        if not re.match(options.only, name):
            continue
        job = job | {"name": name}
        algorithm = job["algorithm"]
        # DuckDB cannot list the paths among many rows.
        has_few_paths = algorithm != "cycles" or ("edge_where" in job and rows <= 10**7)
        is_checked = algorithm in oracle.SOLVERS and has_few_paths
        unchecked += [] if is_checked else [job]
        slowest = beside_duckdb(host, job, options.runs, is_checked)
        if options.peers and algorithm in PATIENCE:
            beside_others(host, job, max(5, slowest * PATIENCE[algorithm]), options.ibm)
        if options.peers and algorithm == "leiden":
            print("  NetworKit:", graph_peers.networkit(host, host.folder / "out" / name), flush=True)
        if options.gbbs and algorithm in graph_peers.GBBS:
            print("  GBBS:", graph_peers.gbbs(host, options.gbbs, job), flush=True)
    if options.verify and unchecked:
        host.run("verify", host.batch(unchecked), "--results", host.folder / "out", *tables)
        print("The reference agrees with", *(job["name"] for job in unchecked))


def beside_duckdb(host: Host, job: Job, runs: int, is_checked: bool) -> float:
    def submit(job: Job, *flags: object) -> Cost:
        return host.measure("submit", "graph", host.batch([job]), "--wait", "--groups=1", *flags)[1]

    ours, theirs = [], []
    submit(job, "--out", host.folder / "out")
    for flags in [["--no-sharing"]] + [[]] * runs:
        ours.append(submit(job, *flags))
        if is_checked:
            began = time.monotonic()
            spent = time.process_time()
            oracle.SOLVERS[job["algorithm"]](host.db, job)
            theirs.append(Cost(time.monotonic() - began, time.process_time() - spent))
    print(job["name"], *ours, f"in {ours[-1].mebibytes:.0f} MiB", flush=True)
    if job["algorithm"] in ("sssp", "temporal_reach"):
        print("  new values:", *(submit(job | {"edge_where": f"{run} = {run}"}) for run in range(runs)))
    if is_checked:
        oracle.check(host.db, job, host.folder / "out" / job["name"])
        print("  DuckDB agrees:", *theirs, flush=True)
    return max(cost.seconds for cost in ours)


def beside_others(host: Host, job: Job, patience: float, ibm: Path | None) -> None:
    rows, job = peers.write_rows(host, job)
    for peer in peers.PEERS[job["algorithm"]]:
        print(f"  {peer.__name__}:", peers.time_library(peer, rows, job, patience), flush=True)
    if ibm and job["algorithm"] == "cycles":
        for flags in ["-algo 5", "-algo 5 -cunion", "-algo 7 -cunion"]:
            print(f"  IBM's {flags}:", peers.time_ibm(ibm, rows, job, patience, flags), flush=True)
