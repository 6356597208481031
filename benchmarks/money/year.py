"""Consecutive nights of a year of payments. Each loses a day and gains one, and is loaded like the last."""

from datetime import date, timedelta

from . import night
from .host import Host

DAYS = night.DAYS_A_YEAR
FIRST_DAY = date(2026, 3, 1)

# A network of 3e9 accounts carries 2.3e11 payments a year.


def run(host: Host, rows: int, nights: int, verified_analysts: int) -> None:
    days = DAYS + nights - 1
    host.generate(rows * days // DAYS, "--days", days, "--vertex-count", rows // night.ROWS_AN_ACCOUNT)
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
        graph, cost = host.measure("load", f"night-{number}", *tables, *like)
        print(
            f"load {number}: {cost}, {cost.mebibytes:.0f} MiB, {graph['rows']} rows, {graph['edges']} edges,",
            f"{graph['bytes'] / 1e6:.0f} MB stored, reused {graph['reused']}",
            flush=True,
        )
        if like:
            host.run("rm", "--graph", like[1])
        batch = night.submit(host, f"night-{number}")
        night.export_and_check(host, batch, tables, verified_analysts if number == nights - 1 else 0)
        host.run("rm", *(job["id"] for job in batch["jobs"]))
