"""Jobs of `rows`, in turn with DuckDB's window functions."""

from .host import Host, Job

DAY = 86_400
LAST_DAY = "ts >= TIMESTAMP '2026-03-30 00:00:00'"


def window(key: str, days: int | None) -> str:
    start = "UNBOUNDED" if days is None else f"INTERVAL {days} DAY"
    end = "INTERVAL 1 MICROSECOND"
    return f"(PARTITION BY {key} ORDER BY ts RANGE BETWEEN {start} PRECEDING AND {end} PRECEDING)"


# Frames of a row's own partition, which are just what SQL has.
OWN: Job = {
    "frames": {
        "p": {"of": "pair"},
        "paid": {"of": "src_out", "window": DAY},
        "got": {"of": "dst_in", "window": 7 * DAY},
    },
    "values": {
        "a": "count(*) OVER p",
        "b": "max(ts) OVER p",
        "c": "sum(amount) OVER paid",
        "d": "count(*) OVER got",
        "e": "avg(amount) OVER got",
    },
}
OWN_SQL = f"""SELECT src, dst, ts, count(*) OVER p a, max(ts) OVER p b, sum(amount) OVER paid c,
    count(*) OVER got d, avg(amount) OVER got e FROM payments
    WINDOW p AS {window("src, dst", None)}, paid AS {window("src", 1)}, got AS {window("dst", 7)}"""

# Frames of another partition. SQL has each row in both.
CROSSED: Job = {
    "frames": {"back": {"of": "reverse", "window": 7 * DAY}, "got": {"of": "src_in", "window": DAY}},
    "values": {"a": "max(amount) OVER back", "b": "sum(amount) OVER got"},
}
CROSSED_SQL = f"""SELECT u src, v dst, ts, max(back) OVER r a, sum(back) OVER got b
    FROM (SELECT src u, dst v, ts, NULL back, true is_own FROM payments
        UNION ALL SELECT dst, src, ts, amount, false FROM payments)
    WINDOW r AS {window("u, v", 7)}, got AS {window("u", 1)} QUALIFY is_own"""

JOBS: dict[str, tuple[Job, str]] = {
    "own frames": (OWN, OWN_SQL),
    "crossed frames": (CROSSED, CROSSED_SQL),
    "crossed, the last day": (
        CROSSED | {"rows_where": LAST_DAY},
        CROSSED_SQL.replace("FROM payments", f"FROM payments WHERE {LAST_DAY} - INTERVAL 7 DAY")
        + f" AND {LAST_DAY}",
    ),
}


def check(host: Host) -> None:
    """Each row of both must have the same exact columns, and floats that agree."""
    host.db.sql(f"CREATE OR REPLACE VIEW ours AS FROM '{host.folder}/out/*.parquet'")
    types = {name: kind for name, kind, *_ in host.db.sql("DESCRIBE theirs").fetchall()}
    cells = {name: f"{name}::{kind}" for name, kind in types.items()}
    exact = ", ".join(cell for name, cell in cells.items() if types[name] != "DOUBLE")
    floats = "".join(
        f", fsum({name} * (1 + hash(src, dst, ts) % 1000))" for name in types if types[name] == "DOUBLE"
    )
    ours, theirs = (
        host.db.sql(f"SELECT sum(hash({exact})){floats} FROM {it}").fetchall()[0] for it in ("ours", "theirs")
    )
    if ours[0] != theirs[0] or any(
        abs(a - b) > 1e-9 * abs(b) for a, b in zip(ours[1:], theirs[1:], strict=True)
    ):
        raise RuntimeError(f"the answers differ: {ours} and {theirs}")


def run(host: Host, rows: int, runs: int, only: str) -> None:
    host.generate(rows)
    hub = host.folder / "hub"
    hub.mkdir()
    host.db.sql(f"""COPY (SELECT src, (SELECT min(id) FROM accounts) AS dst, amount, ts
        FROM '{host.data}/edges/*.parquet') TO '{hub}/0.parquet'""")
    cases = [("payments", host.data / "edges", JOBS), ("hub", hub, {"one hub": JOBS["own frames"]})]
    for graph, edges, jobs in cases:
        jobs = {name: job for name, job in jobs.items() if name.startswith(only)}
        if not jobs:
            continue
        host.run("load", graph, *host.tables(edges))
        host.db.sql("CREATE OR REPLACE TABLE payments AS FROM stored")
        for name, (fields, query) in jobs.items():
            batch = host.batch(
                [{"name": "rows", "algorithm": "rows", "time": "ts", "keep": ["ts"], **fields}]
            )
            # DuckDB takes minutes at the hub.
            for _ in range(1 if graph == "hub" else runs):
                answer, cost = host.measure("submit", graph, batch, "--wait", "--no-sharing")
                peer = host.time_query(f"CREATE OR REPLACE TABLE theirs AS {query}")
                print(f"{name}: {cost}, {cost.mebibytes:.0f} MiB; DuckDB {peer}", flush=True)
                job = answer["jobs"][0]["id"]
                host.run("result", job, "--out", host.folder / "out", "--replace")
                check(host)
                host.run("rm", job)
        host.run("rm", "--graph", graph)
