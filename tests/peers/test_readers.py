"""The readers, checked against DuckDB, pyarrow and pandas.

The reference shares its readers with the cluster, so nothing else would show a file that both misread.
Each writer here saves the same two tables, which `phantom verify` must read as they were before that.
"""

import csv
import datetime
import gzip
import json
import random
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

Writer = Callable[[pa.Table, Path], object]

MEMOS = [
    "plain",
    'a "gift"',
    "Smith, John",
    "a;b|c",
    "tab\there",
    "two\nlines",
    "Zoë",
    "#1",
    '12"',
    "it's",
    None,
]
FILTERS = [
    "risk >= 0.5",
    "risk IS NULL",
    "visits > 3 OR visits IS NULL",
    "frozen",
    "seen >= TIMESTAMP '2026-01-02 12:00:00'",
    "memo IS NULL",
    "nothing IS NULL OR nothing < 5",
    *("memo = '" + memo.replace("'", "''") + "'" for memo in MEMOS if memo),
]


def tables(string_ids: bool) -> tuple[pa.Table, pa.Table]:
    """Edges, of which some lack an end, and vertices with NULLs in every column."""
    draw = random.Random(7)
    ids: list[Any] = [f"acct {n}, ltd" if string_ids else n * 1_000_003 - 50 for n in range(200)]
    start = datetime.datetime(2026, 1, 1, tzinfo=datetime.UTC)

    def column(values: list[Any]) -> list[Any]:
        return [draw.choice(values) for _ in ids]

    edges = pa.table({"src": column(ids) + column(ids), "dst": column(ids) + column([*ids[:9], None])})
    vertices = {
        "memo": column(MEMOS),
        "id": ids,
        "risk": column([0.25, 0.5, 1e-7, 0.1 + 0.7, None]),
        "visits": column([0, 3, 4, 10**12, None]),
        "frozen": column([True, False, None]),
        "seen": column([*(start + datetime.timedelta(hours=7 * n) for n in range(9)), None]),
        "nothing": pa.nulls(len(ids), pa.int32()),
    }
    return edges, pa.table(vertices)


def by_pandas(**options: Any) -> Writer:
    return lambda table, path: table.to_pandas().to_csv(path, **options)


def by_duckdb(options: str) -> Writer:
    return lambda table, path: (
        duckdb.connect().from_arrow(table).query("t", f"COPY t TO '{path}' ({options})")
    )


def joined(table: pa.Table, path: Path) -> None:
    """Two gzipped files with their headers, as `cat` joins them."""
    parts = (part.to_pandas().to_csv(index=False) for part in (table[:100], table[100:]))
    path.write_bytes(b"".join(gzip.compress(part.encode()) for part in parts))


WRITERS: dict[str, tuple[Writer, list[str]]] = {
    "pandas": (by_pandas(), []),
    "pandas, all in quotes": (by_pandas(index=False, quoting=csv.QUOTE_ALL), []),
    "pandas, for Excel": (by_pandas(index=False, sep=";", encoding="utf-8-sig", lineterminator="\r\n"), []),
    "pandas, with a word for NULL": (by_pandas(index=False, sep="\t", na_rep="NULL"), ["--null", "NULL"]),
    "pandas, with escapes": (
        by_pandas(index=False, sep="|", quoting=csv.QUOTE_NONE, escapechar="\\", na_rep=r"\N"),
        ["--escape", "\\"],
    ),
    "pandas, in Parquet": (lambda table, path: pd.DataFrame(table.to_pandas()).to_parquet(path), []),
    "joined files": (joined, ["--header"]),
    "pyarrow": (pyarrow.csv.write_csv, []),
    "pyarrow, in Parquet": (pq.write_table, []),
    "DuckDB": (by_duckdb("FORMAT csv"), []),
    "DuckDB, in zstd": (by_duckdb("FORMAT csv, COMPRESSION zstd"), []),
    "DuckDB, as Spark": (by_duckdb(r"FORMAT csv, ESCAPE '\'"), []),
    "DuckDB, as Hive": (by_duckdb("FORMAT csv, DELIMITER '\x01', NULLSTR '\\N'"), []),
    "DuckDB, as BigQuery": (by_duckdb("FORMAT csv, TIMESTAMPFORMAT '%Y-%m-%d %H:%M:%S UTC'"), []),
    "DuckDB, with other marks": (
        by_duckdb("FORMAT csv, DELIMITER '~', QUOTE '''', ESCAPE '''', NULLSTR '?'"),
        ["--delimiter", "~", "--quote", "'", "--null", "?"],
    ),
    "DuckDB, in Parquet": (by_duckdb("FORMAT parquet"), []),
}

# These start a row with the memo `#1`, which could as well be a comment.
UNQUOTED_HASH = ["pandas, for Excel", "pandas, with a word for NULL", "pandas, with escapes", "joined files"]


@pytest.mark.parametrize("string_ids", [False, True])
@pytest.mark.parametrize("writer", WRITERS)
def test_tables_are_read_as_they_were_before_they_were_saved(
    binary: Path, tmp_path: Path, writer: str, string_ids: bool
) -> None:
    edges, vertices = tables(string_ids)
    write, flags = WRITERS[writer]
    if writer in UNQUOTED_HASH:
        flags = [*flags, "--comment", ""]
    write(edges, tmp_path / "edges")
    write(vertices, tmp_path / "vertices")

    database = duckdb.connect()
    database.execute("SET TimeZone = 'UTC'")
    database.register("edges", edges)
    database.register("vertices", vertices)
    jobs = []
    for number, where in enumerate(["true", *FILTERS]):
        degrees = database.sql(
            f"""WITH kept AS (SELECT id FROM vertices WHERE {where}),
                     pairs AS (SELECT DISTINCT src, dst FROM edges
                               WHERE src <> dst AND src IN (FROM kept) AND dst IN (FROM kept))
                SELECT id, (SELECT count(*) FROM pairs WHERE dst = id) AS in_degree,
                           (SELECT count(*) FROM pairs WHERE src = id) AS out_degree FROM kept"""
        )
        folder = tmp_path / "results" / f"job{number}"
        folder.mkdir(parents=True)
        degrees.select("*, NULL::BIGINT AS in_rows, NULL::BIGINT AS out_rows").write_parquet(
            str(folder / "result.parquet")
        )
        jobs.append(json.dumps({"name": folder.name, "algorithm": "degree", "where": where}))
    (tmp_path / "jobs.jsonl").write_text("\n".join(jobs))

    command = [
        binary,
        "verify",
        "jobs.jsonl",
        "--results",
        "results",
        "--edges",
        "edges",
        "--vertices",
        "vertices",
    ]
    command += ["--edge-where", "dst IS NOT NULL", *flags]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
