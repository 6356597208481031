"""Single jobs beside their peers. The first run that is timed has `--no-sharing`, and so no cache."""

import shutil
import time
from pathlib import Path

from . import oracle, peers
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
        "reach": reach,
        "reach-in-3": reach | {"max_depth": 3},
        "rings-above-500": rings | {"edge_where": "amount > 500"},
        "rings": rings,
    }


def run(host: Host, rows: int, runs: int, only: str, with_peers: bool, ibm: Path | None) -> None:
    host.generate(rows)
    host.run("load", "graph", *host.tables(host.data / "edges"))
    host.db.sql("CREATE TABLE payments AS FROM stored")
    [(source,)] = host.db.sql("SELECT src FROM payments ORDER BY ts, src LIMIT 1").fetchall()
    for name, job in questions(source).items():
        if not name.startswith(only):
            continue
        # DuckDB cannot list the paths among many rows.
        is_checked = job["algorithm"] != "cycles" or ("edge_where" in job and rows <= 10**7)
        slowest = beside_duckdb(host, job | {"name": name}, runs, is_checked)
        if with_peers and job["algorithm"] in PATIENCE:
            beside_others(host, job, max(5, slowest * PATIENCE[job["algorithm"]]), ibm)


def beside_duckdb(host: Host, job: Job, runs: int, is_checked: bool) -> float:
    ours, theirs = [], []
    submit = ["submit", "graph", host.batch([job]), "--wait", "--groups=1"]
    host.run(*submit, "--out", host.folder / "out", "--replace")
    for flags in [["--no-sharing"]] + [[]] * runs:
        ours.append(host.measure(*submit, *flags)[1])
        if is_checked:
            began = time.monotonic()
            spent = time.process_time()
            oracle.SOLVERS[job["algorithm"]](host.db, job)
            theirs.append(Cost(time.monotonic() - began, time.process_time() - spent))
    print(job["name"], *ours, f"in {ours[-1].mebibytes:.0f} MiB", flush=True)
    if is_checked:
        oracle.check(host.db, job, host.folder / "out" / job["name"])
        print("  DuckDB agrees:", *theirs, flush=True)
    shutil.rmtree(host.folder / "out")
    return max(cost.seconds for cost in ours)


def beside_others(host: Host, job: Job, patience: float, ibm: Path | None) -> None:
    rows, job = peers.write_rows(host, job)
    for peer in peers.PEERS[job["algorithm"]]:
        print(f"  {peer.__name__}:", peers.time_library(peer, rows, job, patience), flush=True)
    if ibm and job["algorithm"] == "cycles":
        for flags in ["-algo 5", "-algo 5 -cunion", "-algo 7 -cunion"]:
            print(f"  IBM's {flags}:", peers.time_ibm(ibm, rows, job, patience, flags), flush=True)
