"""Consecutive nights of a year of payments. Each loses a day and gains one, and is loaded like the last."""

import tempfile
from datetime import date, timedelta
from pathlib import Path

from . import analysts, night
from .host import Host

DAYS = 365
FIRST_DAY = date(2026, 3, 1)

# A network of 3e9 accounts carries 2.3e11 payments a year.
ROWS_AN_ACCOUNT = 77


def check_all_rows(host: Host, graph: str) -> None:
    """No analyst looks at the day that went or at the one that came, so one job counts and sums every row."""
    job = {
        "name": "all",
        "algorithm": "aggregate",
        "values": {"n": "count(*)", "paid": "sum(amount * other.risk)"},
    }
    with tempfile.TemporaryDirectory(dir=host.folder) as out:
        batch = host.run("submit", graph, host.batch([job]), "--wait", "--out", out)
        analysts.solve_and_compare(host, job, Path(out))
    host.run("rm", batch["jobs"][0]["id"])


def run(host: Host, rows: int, nights: int, verified_analysts: int) -> None:
    days = DAYS + nights - 1
    host.generate(rows * days // DAYS, "--days", days, "--vertex-count", rows // ROWS_AN_ACCOUNT)
    lake = host.folder / "payments"
    for file in sorted((host.data / "edges").iterdir()):
        host.db.sql(f"""COPY (SELECT *, ts::TIMESTAMP::DATE AS day FROM '{file}')
            TO '{lake}' (FORMAT PARQUET, PARTITION_BY day, APPEND)""")
        file.unlink()
    print(f"the lake has {night.megabytes(lake):.0f} MB", flush=True)

    for number in range(nights):
        first = FIRST_DAY + timedelta(number)
        tables = host.tables(lake, f"day >= '{first}' AND day < '{first + timedelta(DAYS)}'")
        like = ["--like", f"night-{number - 1}"] if number > 0 else []
        _, idle = host.measure("graphs")
        graph, cost = host.measure("load", f"night-{number}", *tables, *like)
        print(
            f"load {number}: {cost}, {cost.mebibytes:.0f} MiB from {idle.mebibytes:.0f},",
            f"{graph['rows']} rows, {graph['edges']} edges,",
            f"{graph['bytes'] / 1e6:.0f} MB stored, reused {graph['reused']}",
            flush=True,
        )
        if like:
            host.run("rm", "--graph", like[1])
        check_all_rows(host, f"night-{number}")
        batch = night.submit(host, f"night-{number}")
        verified = range(number * verified_analysts, (number + 1) * verified_analysts)
        night.export_and_check(host, batch, tables, verified)
        host.run("rm", *(job["id"] for job in batch["jobs"]))
