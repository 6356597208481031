"""Checks an analyst's answers, in a part of the time and memory that `phantom verify` takes for a year.

Jobs on large payments alone go to `phantom verify`, which then reads only those. DuckDB, SciPy and igraph
solve the others. Each starts from the exported results that it uses, which are checked in their own turn.
"""

from pathlib import Path
from typing import Any

import igraph  # type: ignore[import-untyped]
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy.sparse import csgraph, csr_array

from . import oracle
from .host import Host, Job

Columns = dict[str, Any]
NEVER = np.iinfo(np.int64).max


class Graph:
    """A job's accounts, numbered in the order of their ids, and its rows."""

    def __init__(self, host: Host, job: Job) -> None:
        host.db.sql(f"""CREATE OR REPLACE TABLE numbered AS
            SELECT id, (row_number() OVER (ORDER BY id) - 1)::INT AS number,
                ({job.get("sources_where", "TRUE")}) IS TRUE AS is_source,
                ({job.get("stop_where", "FALSE")}) IS TRUE AS stops FROM accounts""")
        vertices = host.db.sql("FROM numbered ORDER BY number").fetchnumpy()
        self.ids: Any = vertices["id"]
        self.sources = np.flatnonzero(vertices["is_source"])
        self.stops: Any = vertices["stops"]
        value = "epoch_us(ts)" if "time" in job else f"({job.get('weight', 1)})::DOUBLE"
        rows: Columns = host.db.sql(f"""SELECT a.number AS near, b.number AS far, {value} AS value
            FROM {oracle.passing(job)}
            JOIN numbered a ON a.id = near JOIN numbered b ON b.id = far""").fetchnumpy()
        self.near, self.far, self.values = rows.values()

    def matrix(self) -> Any:
        """The rows of a pair are added up."""
        return csr_array((self.values, (self.near, self.far)), shape=(len(self.ids),) * 2)

    def offers(self, rows: Any, values: Any, otherwise: float) -> Any:
        """By vertex, the least of the `values` of those `rows` that lead to it."""
        least = np.full(len(self.ids), otherwise)
        np.minimum.at(least, self.far[rows], values.astype(least.dtype))
        return least


def bfs(graph: Graph, job: Job) -> Columns:
    distance = np.full(len(graph.ids), -1)
    distance[graph.sources] = 0
    for depth in range(job["max_depth"]):
        reached = graph.far[(distance == depth)[graph.near]]
        distance[reached[distance[reached] < 0]] = depth + 1
    return {"id": graph.ids[distance >= 0], "distance": distance[distance >= 0]}


def sssp(graph: Graph, job: Job) -> Columns:
    # A matrix that is made from its rows' starts keeps the payments of a pair apart.
    order = np.argsort(graph.near)
    starts = np.searchsorted(graph.near[order], np.arange(len(graph.ids) + 1)).astype(np.int32)
    matrix = csr_array((graph.values[order], graph.far[order], starts), shape=(len(graph.ids),) * 2)
    distance = csgraph.dijkstra(matrix, indices=graph.sources, min_only=True)
    return {"id": graph.ids[np.isfinite(distance)], "distance": distance[np.isfinite(distance)]}


def temporal_reach(graph: Graph, job: Job) -> Columns:
    time = np.full(len(graph.ids), NEVER)
    time[graph.sources] = -1
    for _ in range(job["max_depth"] + 1):
        reached = time
        rows = np.flatnonzero(np.where(graph.stops & (time >= 0), NEVER, time)[graph.near] < graph.values)
        time = np.minimum(time, graph.offers(rows, graph.values[rows], NEVER))
    rows = rows[graph.values[rows] == reached[graph.far[rows]]]
    kept = reached < NEVER
    is_source = reached[kept] < 0
    parents = graph.offers(rows, graph.near[rows], len(graph.ids) - 1)[kept]
    return {
        "id": graph.ids[kept],
        "time": pa.array(reached[kept], pa.timestamp("us"), mask=is_source),
        "parent": pa.array(graph.ids[parents], mask=is_source),
    }


def pagerank(graph: Graph, job: Job) -> Columns:
    matrix = graph.matrix() if "weight" in job else graph.matrix().sign()
    paid = matrix.sum(axis=1)
    home = np.bincount(graph.sources, minlength=len(paid)) / len(graph.sources)
    rank = home
    for _ in range(20):
        shares = np.divide(rank, paid, out=np.zeros_like(rank), where=paid > 0)
        rank = 0.85 * (matrix.T @ shares + rank[paid == 0].sum() * home) + 0.15 * home
    return {"id": graph.ids, "rank": rank}


def kcore(graph: Graph, job: Job) -> Columns:
    simple = igraph.Graph(len(graph.ids), np.column_stack([graph.near, graph.far])).simplify()
    return {"id": graph.ids, "core": np.array(simple.coreness(), np.int64)}


def triangles(graph: Graph, job: Job) -> Columns:
    edges = graph.matrix().sign()
    ways = (edges + edges.T).tocsr()
    degree = np.diff(ways.indptr).astype(np.int64)
    # Each pair is directed to its busier end, so that no product lists the pairs of a hub's neighbours.
    place = np.argsort(np.argsort(degree))
    pairs = ways.tocoo()
    up = place[pairs.row] < place[pairs.col]
    weighed = csr_array((pairs.data[up], (pairs.row[up], pairs.col[up])), shape=ways.shape)
    plain = weighed.sign()

    def opposite(side: Any) -> Any:
        """By vertex, the sum of the far sides of its triangles."""
        as_lowest = ((plain @ side) * plain).sum(axis=1)
        as_highest = ((side @ plain) * plain).sum(axis=0)
        return as_lowest + ((plain.T @ side) * plain).sum(axis=1) + as_highest

    lcc = opposite(weighed) / np.maximum(degree * (degree - 1), 1)
    return {"id": graph.ids, "triangles": opposite(plain).astype(np.int64), "lcc": lcc}


SOLVERS = {solver.__name__: solver for solver in [bfs, sssp, temporal_reach, pagerank, kcore, triangles]}


def compare(job: Job, expected: pa.Table, result: Path) -> None:
    found = pq.read_table(result).sort_by("id")
    for name in found.column_names:
        ours, theirs = found[name].cast(expected[name].type), expected[name]
        if pa.types.is_floating(theirs.type):
            scale = np.maximum(theirs, 1 / len(found) if name == "rank" else 1)
            agrees = np.all(np.abs(np.subtract(ours, theirs)) <= 1e-6 * scale)
        else:
            agrees = ours.equals(theirs)
        if not agrees:
            raise AssertionError(f"{job} has another {name} than is expected")


def solve_and_compare(host: Host, job: Job, results: Path) -> None:
    uses = job.get("uses", {})
    joins = (f"LEFT JOIN '{results / name}/*.parquet' {it} ON {it}.id = a.id" for it, name in uses.items())
    keeps_ends = "src IN (SELECT id FROM accounts) AND dst IN (SELECT id FROM accounts)"
    # A temporary table hides the one that has all accounts.
    host.db.sql(f"""CREATE TEMPORARY TABLE accounts AS SELECT {", ".join(["a.*", *uses])}
        FROM accounts a {" ".join(joins)} WHERE {job.get("where", "TRUE")};
        CREATE OR REPLACE TEMPORARY VIEW payments AS
        FROM stored WHERE {keeps_ends if "where" in job else "TRUE"}""")
    if solver := SOLVERS.get(job["algorithm"]):
        compare(job, pa.table(solver(Graph(host, job), job)), results / job["name"])
    else:
        # DuckDB multiplies by no boolean.
        values = {name: call.replace("NULL)", "NULL)::INT") for name, call in job.get("values", {}).items()}
        oracle.SOLVERS[job["algorithm"]](host.db, job | {"values": values})
        oracle.check(host.db, job, results / job["name"])
    host.db.sql("DROP VIEW temp.payments; DROP TABLE temp.accounts")


def check(host: Host, jobs: list[Job], results: Path, tables: list[object]) -> int:
    """Returns how many of the `jobs` went to `phantom verify`. The `tables` end with their filter."""
    narrow: dict[str, Job] = {}
    for job in jobs:
        if "amount" in job.get("edge_where", "amount") and set(job.get("uses", {}).values()) <= set(narrow):
            narrow[job["name"]] = job
        else:
            solve_and_compare(host, job, results)
    if narrow:
        passing = " OR ".join({f"({job['edge_where']})" for job in narrow.values() if "edge_where" in job})
        flags = [*tables[:-1], f"({tables[-1]}) AND ({passing})"]
        host.run("verify", host.batch(list(narrow.values())), "--results", results, *flags)
    return len(narrow)
