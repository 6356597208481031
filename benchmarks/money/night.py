"""The analysts' night, and the checks of its answers."""

import json
import shutil
from pathlib import Path

from . import oracle
from .host import Host, Job

JOBS_OF_AN_ANALYST = 5
DAYS_A_YEAR = 365
ROWS_AN_ACCOUNT = 77


def jobs_of(host: Host) -> list[Job]:
    return [json.loads(line) for line in (host.data / "jobs-analysts.jsonl").read_text().splitlines()]


def submit(host: Host, graph: str, *flags: object) -> Job:
    """Runs the night, prints its figures, and gives its batch."""
    batch, cost = host.measure("submit", graph, host.batch(jobs_of(host)), "--wait", *flags)
    report = host.run("report")
    print(
        f"{graph}: {cost}, {3600 * report['done'] / cost.seconds:.0f} jobs an hour,",
        f"{cost.mebibytes:.0f} MiB,",
        f"{report['bytes_sent'] / 1e6:.0f} MB sent, {report['passes']} passes, {report['groups']} groups",
        flush=True,
    )
    return dict(batch)


def by_kind(host: Host, rows: int) -> None:
    """Runs a year's night in one group, and then each kind of its jobs by itself."""
    host.generate(rows, "--days", DAYS_A_YEAR, "--vertex-count", rows // ROWS_AN_ACCOUNT)
    host.run("load", "year", *host.tables(host.data / "edges"))
    ids = {job["name"]: job["id"] for job in submit(host, "year", "--groups=1")["jobs"]}
    kinds: dict[str, list[Job]] = {}
    for job in jobs_of(host):
        uses = {alias: ids[name] for alias, name in job.get("uses", {}).items()}
        kinds.setdefault(job["name"].split("-")[0], []).append(job | {"uses": uses})
    for kind, jobs in kinds.items():
        _, cost = host.measure("submit", "year", host.batch(jobs), "--wait", "--groups=1")
        report = host.run("report")
        sent = f"{report['bytes_sent'] / 1e6:.0f} MB sent, {report['passes']} passes"
        print(f"  {len(jobs)} {kind} ({jobs[0]['algorithm']}): {cost}, {sent}", flush=True)


def export_and_check(host: Host, batch: Job, tables: list[object], verified_analysts: int) -> None:
    out = host.folder / "export"
    _, cost = host.measure("export", "--batch", batch["id"], "--to", out, "--replace")
    print(f"  export: {cost}, {megabytes(out):.0f} MB", flush=True)

    jobs = jobs_of(host)
    checked = [
        job for job in jobs[: 8 * JOBS_OF_AN_ANALYST] if job["name"].startswith(("origins", "takings"))
    ]
    for job in checked:
        host.db.sql(f"CREATE OR REPLACE TABLE payments AS FROM stored WHERE {job['edge_where']}")
        oracle.SOLVERS[job["algorithm"]](host.db, job)
        oracle.check(host.db, job, out / job["name"])
    verified = jobs[: verified_analysts * JOBS_OF_AN_ANALYST]
    if verified:
        host.run("verify", host.batch(verified), "--results", out, *tables)
    print(f"  DuckDB agrees with {len(checked)} jobs, and the reference with {len(verified)}", flush=True)
    shutil.rmtree(out)


def megabytes(folder: Path) -> float:
    return sum(file.stat().st_size for file in folder.rglob("*.parquet")) / 1e6


def run(host: Host, rows: int, runs: int, verified_analysts: int) -> None:
    host.generate(rows)
    tables = host.tables(host.data / "edges")
    for number in range(runs):
        for mirroring in ["partial", "full"]:
            host.run("load", mirroring, *tables, "--mirroring", mirroring)
            batch = submit(host, mirroring, "--groups=1")
            if number == 0:
                export_and_check(host, batch, tables, verified_analysts)
            host.run("rm", *(job["id"] for job in batch["jobs"]))
            host.run("rm", "--graph", mirroring)
