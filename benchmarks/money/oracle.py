"""Jobs' answers in DuckDB, from its `payments` and `accounts`. Each is left in the table `expected`."""

from pathlib import Path

from duckdb import DuckDBPyConnection as Database

from .host import Job


def passing(job: Job) -> str:
    """The job's rows, from the end that is `near` in its direction to the one that is `far`."""
    near, far = ("dst", "src") if job.get("direction") == "in" else ("src", "dst")
    return f"(SELECT {near} AS near, {far} AS far, * FROM payments WHERE {job.get('edge_where', 'TRUE')})"


def aggregate(db: Database, job: Job) -> None:
    values = ", ".join(f"{call} AS {name}" for name, call in job["values"].items())
    ends = {"self": "near", "other": "far"}
    joins = [f"LEFT JOIN accounts {it} ON {it}.id = {end}" for it, end in ends.items() if f"{it}." in values]
    rows = f"{passing(job)} {' '.join(joins)}"
    db.sql(f"CREATE OR REPLACE TABLE expected AS SELECT near AS id, {values} FROM {rows} GROUP BY near")


def degree(db: Database, job: Job) -> None:
    def side(name: str) -> str:
        return f"""(SELECT near AS id, count(DISTINCT nullif(far, near)) AS {name}_degree,
            count(*) AS {name}_rows, sum({job["weight"]}) AS {name}_sum
            FROM {passing(job | {"direction": name})} GROUP BY near)"""

    db.sql(f"""CREATE OR REPLACE TABLE expected AS
        SELECT coalesce(COLUMNS(*), 0) FROM (FROM {side("in")} FULL JOIN {side("out")} USING (id))""")


def summary(db: Database, job: Job) -> None:
    values = ", ".join(f"{call} AS {name}" for name, call in job["values"].items())
    db.sql(f"""CREATE OR REPLACE TABLE expected AS SELECT id, {", ".join(job["values"])} FROM accounts
        JOIN (SELECT {job["by"]}, {values} FROM accounts GROUP BY 1) USING ({job["by"]})""")


def temporal_reach(db: Database, job: Job) -> None:
    start, later, best = (
        ("infinity", "<", "max") if job.get("direction") == "in" else ("-infinity", ">", "min")
    )
    db.sql(f"""CREATE OR REPLACE TABLE expected AS
        SELECT id, TIMESTAMP '{start}' AS time FROM accounts WHERE {job["sources_where"]};
        CREATE OR REPLACE TABLE improved AS FROM expected""")
    for _ in range(job.get("max_depth", 2**31)):
        db.sql(f"""CREATE OR REPLACE TABLE improved AS SELECT id, offered.time FROM (
            SELECT far AS id, {best}(ts) AS time
            FROM {passing(job)} JOIN improved ON near = id AND ts {later} time GROUP BY far
        ) offered LEFT JOIN expected USING (id) WHERE coalesce(expected.time {later} offered.time, TRUE)""")
        if not db.sql("FROM improved LIMIT 1").fetchall():
            break
        db.sql("DELETE FROM expected WHERE id IN (SELECT id FROM improved)")
        db.sql("INSERT INTO expected FROM improved")
    db.sql("UPDATE expected SET time = NULL WHERE isinf(time)")


def cycles(db: Database, job: Job) -> None:
    """It lists every path in time order, so it suits few rows."""
    db.sql(f"""CREATE OR REPLACE TABLE steps AS FROM {passing(job)} WHERE src <> dst;
        CREATE OR REPLACE TABLE rings (source BIGINT, members BIGINT[]);
        CREATE OR REPLACE TABLE paths AS SELECT src AS source, dst AS last, [dst] AS members, ts AS time,
            ts + INTERVAL {job["window"]} SECOND AS deadline FROM steps""")
    for left in reversed(range(job["max_length"] - 1)):
        db.sql(f"""CREATE OR REPLACE TABLE paths AS
            SELECT source, dst AS last, members || [dst] AS members, ts AS time, deadline FROM paths
            JOIN steps ON src = last AND ts > time AND ts <= deadline {"" if left else "AND dst = source"}
            WHERE source NOT IN (SELECT source FROM rings);
            INSERT INTO rings SELECT source, members FROM paths WHERE last = source""")
    vertex = "unnest(members)" if job.get("members") else "source"
    origin = ", source AS origin" if job.get("members") else ""
    db.sql(f"""CREATE OR REPLACE TABLE expected AS SELECT DISTINCT ON (id) id, length {origin}
        FROM (SELECT {vertex} AS id, len(members) AS length, source FROM rings)
        ORDER BY id, length, source""")


SOLVERS = {solver.__name__: solver for solver in [aggregate, degree, summary, temporal_reach, cycles]}


def check(db: Database, job: Job, result: Path) -> None:
    """Compares a result with `expected`. SQL's groups leave out the vertices that have no row."""
    has_all = job["algorithm"] in ("aggregate", "degree")
    wrong = ["found.id IS NULL"] + ["expected.id IS NULL"] * (not has_all)
    for name in db.table("expected").columns[1:]:
        ours, theirs = f"found.{name}", f"expected.{name}"
        is_close = (
            "FALSE" if name in ("time", "origin") else f"abs({ours} - {theirs}) <= 1e-9 * abs({theirs})"
        )
        is_empty = f"expected.id IS NULL AND {ours} = 0" if has_all else "FALSE"
        wrong.append(f"({ours} IS NOT DISTINCT FROM {theirs} OR {is_close} OR {is_empty}) IS NOT TRUE")
    differences = db.sql(f"""FROM '{result}/*.parquet' found FULL JOIN expected ON found.id = expected.id
        WHERE {" OR ".join(wrong)} LIMIT 3""").fetchall()
    if differences:
        raise AssertionError(f"{job} differs from DuckDB's answer: {differences}")
