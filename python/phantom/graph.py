"""A snapshot, and the algorithms that run on it."""

from __future__ import annotations

import json
import os
import tempfile
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, Literal

import pyarrow as pa

from . import _tables
from ._command import Command, StrPath
from .errors import InvalidInput, NotFound
from .jobs import Batch, Id, Job, _ids

Sources = Id | Iterable[Id]
Uses = Mapping[str, Job | int]
Direction = Literal["out", "in", "both"]
MissingSources = Literal["fail", "skip"]


@dataclass(frozen=True)
class Graph:
    """An immutable, simple, directed graph in a cluster.

    Each algorithm queues a job and returns at once. `where` is a SQL boolean over vertex columns: the job
    runs on the subgraph of the vertices for which it is true. `sources_where` picks the sources in the same
    way. With `uses={"c": job}`, any expression can read that job's result as `c.id`, `c.core` and so on.
    `missing_sources="skip"` leaves out sources that are unknown or filtered out, and the report lists them.
    """

    name: str
    vertices: int
    edges: int
    rows: int
    """One for each edge, unless edge columns are kept."""
    repeated_edges: int
    self_loops: int
    columns: Mapping[str, str]
    """The kind of each vertex property that the token may read, by name."""
    edge_columns: Mapping[str, str]
    """The same for the edge columns that are kept."""
    loaded_at: int | None
    """When its load ended, in milliseconds since 1970."""
    source: Mapping[str, Any] | None = field(repr=False, compare=False)
    """The paths and flags that made it. Only its loader and the operator are told."""
    _command: Command = field(repr=False, compare=False)
    _load_seconds: float = field(repr=False, compare=False)
    """It tells this snapshot from a later one of the same name."""
    _loaded_by: str | None = field(default=None, repr=False, compare=False)

    @classmethod
    def _from_json(cls, command: Command, graph: Mapping[str, Any]) -> Graph:
        plain = ("vertices", "edges", "rows", "repeated_edges", "self_loops", "loaded_at", "source")
        return cls(
            graph["name"],
            columns={column["name"]: column["kind"] for column in graph["columns"]},
            edge_columns={column["name"]: column["kind"] for column in graph["edge_columns"]},
            _command=command,
            _load_seconds=graph["load_seconds"],
            **{name: graph[name] for name in plain},
        )

    def edges_among(
        self, ids: Sources, *, edge_where: str | None = None, limit: int | None = None
    ) -> pa.Table:
        """`src`, `dst` and the edge columns of the rows with both ends among `ids`, in any order.

        More rows than `limit`, which is 10,000 by default, raise an error that gives their number.
        """
        return self._edges("among_id", ids, edge_where, limit)

    def edges_at(self, ids: Sources, *, edge_where: str | None = None, limit: int | None = None) -> pa.Table:
        """As `edges_among`, for the rows with either end among `ids`."""
        return self._edges("at_id", ids, edge_where, limit)

    def _edges(self, flag: str, ids: Sources, edge_where: str | None, limit: int | None) -> pa.Table:
        if not isinstance(edge_where, str | None):
            raise InvalidInput(f"`edge_where` is SQL in a string, not a {type(edge_where).__name__}")
        listed = _ids([ids] if isinstance(ids, str) or not isinstance(ids, Iterable) else ids)
        if not listed:
            raise InvalidInput("give at least one id")
        self._raise_if_replaced()
        rows = self._command("edges", self.name, edge_where=edge_where, limit=limit, **{flag: listed})
        id_kind = "text" if isinstance(rows[0]["src"] if rows else listed[0], str) else "integer"
        return _tables.from_json(rows, {"src": id_kind, "dst": id_kind, **self.edge_columns})

    def bfs(
        self,
        sources: Sources | None = None,
        *,
        max_depth: int | None = None,
        direction: Direction | None = None,
        paths: bool | None = None,
        stop_where: str | None = None,
        where: str | None = None,
        edge_where: str | None = None,
        sources_where: str | None = None,
        missing_sources: MissingSources | None = None,
        uses: Uses | None = None,
    ) -> Job:
        """`id` and `distance` to the nearest source, for the vertices reached. `paths` adds `parent`.

        No path goes on from a vertex for which `stop_where` is true, unless it is a source.
        """
        return self._run(
            "bfs",
            sources=sources,
            max_depth=max_depth,
            direction=direction,
            paths=paths,
            stop_where=stop_where,
            where=where,
            edge_where=edge_where,
            sources_where=sources_where,
            missing_sources=missing_sources,
            uses=uses,
        )

    def cc(self, *, where: str | None = None, edge_where: str | None = None, uses: Uses | None = None) -> Job:
        """`id` and weakly connected `component`, which is named by its smallest id."""
        return self._run("cc", where=where, edge_where=edge_where, uses=uses)

    def scc(
        self, *, where: str | None = None, edge_where: str | None = None, uses: Uses | None = None
    ) -> Job:
        """`id` and strongly connected `component`, which is named by its smallest id."""
        return self._run("scc", where=where, edge_where=edge_where, uses=uses)

    def degree(
        self,
        *,
        weight: str | None = None,
        where: str | None = None,
        edge_where: str | None = None,
        uses: Uses | None = None,
    ) -> Job:
        """`id`, `in_degree`, `out_degree`, `in_rows` and `out_rows`. A `weight` adds their sums."""
        return self._run("degree", weight=weight, where=where, edge_where=edge_where, uses=uses)

    def triangles(
        self, *, where: str | None = None, edge_where: str | None = None, uses: Uses | None = None
    ) -> Job:
        """`id`, its number of `triangles`, and its local clustering coefficient `lcc`."""
        return self._run("triangles", where=where, edge_where=edge_where, uses=uses)

    def sssp(
        self,
        sources: Sources | None = None,
        *,
        weight: str,
        where: str | None = None,
        edge_where: str | None = None,
        sources_where: str | None = None,
        missing_sources: MissingSources | None = None,
        uses: Uses | None = None,
    ) -> Job:
        """`id` and `distance`: the least sum of `weight` from any source, for the vertices reached."""
        return self._run(
            "sssp",
            sources=sources,
            weight=weight,
            where=where,
            edge_where=edge_where,
            sources_where=sources_where,
            missing_sources=missing_sources,
            uses=uses,
        )

    def temporal_reach(
        self,
        sources: Sources | None = None,
        *,
        time: str,
        max_depth: int | None = None,
        direction: Literal["out", "in"] | None = None,
        ties: bool | None = None,
        paths: bool | None = None,
        stop_where: str | None = None,
        where: str | None = None,
        edge_where: str | None = None,
        sources_where: str | None = None,
        missing_sources: MissingSources | None = None,
        uses: Uses | None = None,
    ) -> Job:
        """`id` and `time`: the earliest end of a path in time order from a source. `paths` adds `parent`.

        For `direction="in"` it is the latest start of such a path to a source.
        """
        return self._run(
            "temporal_reach",
            sources=sources,
            time=time,
            max_depth=max_depth,
            direction=direction,
            ties=ties,
            paths=paths,
            stop_where=stop_where,
            where=where,
            edge_where=edge_where,
            sources_where=sources_where,
            missing_sources=missing_sources,
            uses=uses,
        )

    def cycles(
        self,
        max_length: int,
        *,
        time: str | None = None,
        window: int | None = None,
        ties: bool | None = None,
        members: bool | None = None,
        sources: Sources | None = None,
        where: str | None = None,
        edge_where: str | None = None,
        sources_where: str | None = None,
        missing_sources: MissingSources | None = None,
        uses: Uses | None = None,
    ) -> Job:
        """`id` and `length` of the shortest cycle, for each source on one. By default all are sources.

        With `members`, every vertex on any of those cycles has a row. With `time`, an edge column, a cycle's
        rows are in time order and span at most `window`: seconds, days or the column's own units.
        `to_arrow(path_to=source)` gives the rows of one cycle.
        """
        return self._run(
            "cycles",
            max_length=max_length,
            time=time,
            window=window,
            ties=ties,
            members=members,
            sources=sources,
            where=where,
            edge_where=edge_where,
            sources_where=sources_where,
            missing_sources=missing_sources,
            uses=uses,
        )

    def kcore(
        self,
        k: int | None = None,
        *,
        where: str | None = None,
        edge_where: str | None = None,
        uses: Uses | None = None,
    ) -> Job:
        """The `id` of each member of the k-core; or, without `k`, `id` and `core` number for all."""
        return self._run("kcore", k=k, where=where, edge_where=edge_where, uses=uses)

    def pagerank(
        self,
        *,
        damping: float | None = None,
        iterations: int | None = None,
        tolerance: float | None = None,
        direction: Direction | None = None,
        sources: Sources | None = None,
        weight: str | None = None,
        where: str | None = None,
        edge_where: str | None = None,
        sources_where: str | None = None,
        missing_sources: MissingSources | None = None,
        uses: Uses | None = None,
    ) -> Job:
        """`id` and `rank`, personalised if there are `sources`. The defaults are 0.85 and 20.

        With a `tolerance` it stops once an iteration changes the ranks by less than that in all. It fails
        if 1,000 are not enough. If you give `iterations` and it runs out of those, waiting for it only warns.
        """
        return self._run(
            "pagerank",
            damping=damping,
            iterations=iterations,
            tolerance=tolerance,
            direction=direction,
            sources=sources,
            weight=weight,
            where=where,
            edge_where=edge_where,
            sources_where=sources_where,
            missing_sources=missing_sources,
            uses=uses,
        )

    def betweenness(
        self,
        sources: Sources | None = None,
        *,
        samples: int | None = None,
        seed: int | None = None,
        where: str | None = None,
        edge_where: str | None = None,
        sources_where: str | None = None,
        missing_sources: MissingSources | None = None,
        uses: Uses | None = None,
    ) -> Job:
        """`id` and `score`: Brandes' dependency, summed over `sources` or over that many `samples`."""
        return self._run(
            "betweenness",
            sources=sources,
            samples=samples,
            seed=seed,
            where=where,
            edge_where=edge_where,
            sources_where=sources_where,
            missing_sources=missing_sources,
            uses=uses,
        )

    def communities(
        self,
        *,
        iterations: int | None = None,
        where: str | None = None,
        edge_where: str | None = None,
        uses: Uses | None = None,
    ) -> Job:
        """`id` and `community`, by label propagation."""
        return self._run("communities", iterations=iterations, where=where, edge_where=edge_where, uses=uses)

    def leiden(
        self,
        *,
        resolution: float | None = None,
        seed: int | None = None,
        weight: str | None = None,
        where: str | None = None,
        edge_where: str | None = None,
        uses: Uses | None = None,
    ) -> Job:
        """`id` and `community`: connected communities of high modularity, each named by its smallest id."""
        return self._run(
            "leiden",
            resolution=resolution,
            seed=seed,
            weight=weight,
            where=where,
            edge_where=edge_where,
            uses=uses,
        )

    def aggregate(
        self,
        values: Mapping[str, str],
        *,
        direction: Direction | None = None,
        over: Literal["rows", "neighbours"] | None = None,
        where: str | None = None,
        edge_where: str | None = None,
        uses: Uses | None = None,
    ) -> Job:
        """`id` and a column for each of the `values`, such as `{"risky": "avg(other.risk > self.risk)"}`."""
        return self._run(
            "aggregate",
            values=dict(values),
            direction=direction,
            over=over,
            where=where,
            edge_where=edge_where,
            uses=uses,
        )

    def summary(
        self,
        by: str,
        values: Mapping[str, str],
        *,
        one_row: bool | None = None,
        where: str | None = None,
        edge_where: str | None = None,
        uses: Uses | None = None,
    ) -> Job:
        """`id` and the `values`, such as `{"size": "count(*)"}`, of the vertices that have the same `by`."""
        return self._run(
            "summary",
            by=by,
            values=dict(values),
            one_row=one_row,
            where=where,
            edge_where=edge_where,
            uses=uses,
        )

    def submit(
        self,
        jobs: StrPath | Iterable[Mapping[str, Any]],
        *,
        checkpoint_every: int | None = None,
        sharing: bool = True,
        groups: int | None = None,
    ) -> Batch:
        """Queues a batch file, or its lines as dicts. Jobs of one batch share passes over the edges.

        `groups` is how many groups of nodes each hold the graph. By default the scheduler chooses.
        """
        flags = {"checkpoint_every": checkpoint_every, "no_sharing": not sharing, "groups": groups}
        self._raise_if_replaced()
        return _submit(self._command, self.name, jobs, {**flags, "loaded_by": self._loaded_by})

    def remove(self) -> None:
        """Removes the snapshot. Results computed on it stay readable."""
        self._raise_if_replaced()
        self._command("rm", graph=self.name)

    def _raise_if_replaced(self) -> None:
        for graph in self._command("graphs"):
            is_same = (graph["loaded_at"], graph["load_seconds"]) == (self.loaded_at, self._load_seconds)
            if graph["name"] == self.name and not is_same:
                raise NotFound(f"this snapshot was removed; `cluster.graph({self.name!r})` gives the new one")

    def _run(self, algorithm: str, **fields: Any) -> Job:
        line = {name: value for name, value in fields.items() if value is not None}
        if "sources" in line and (
            isinstance(line["sources"], str) or not isinstance(line["sources"], Iterable)
        ):
            line["sources"] = [line["sources"]]
        job = self.submit([{"name": algorithm, "algorithm": algorithm, **line}])[algorithm]
        # A misspelt column is known at once, and the traceback should point at the line that has it.
        job._status._raise_if_unsuccessful()
        return job


def _submit(
    command: Command, graph: str, jobs: StrPath | Iterable[Mapping[str, Any]], flags: Mapping[str, object]
) -> Batch:
    if isinstance(jobs, str | os.PathLike):
        return Batch(command, command("submit", graph, jobs, **flags))
    with tempfile.NamedTemporaryFile("w", prefix="jobs-", suffix=".jsonl") as file:
        file.writelines(json.dumps(dict(job), default=_plain) + "\n" for job in jobs)
        file.flush()
        return _submit(command, graph, file.name, flags)


def _plain(value: Any) -> Any:
    """Jobs, NumPy's and Arrow's scalars, and any collection, as what JSON can hold."""
    if isinstance(value, Job):
        return value.id
    if hasattr(value, "as_py"):
        return value.as_py()
    if isinstance(value, Iterable) and not isinstance(value, bytes | bytearray):
        _tables.refuse_table(value, "sources")
        return list(value)
    if hasattr(value, "item"):
        return value.item()
    raise InvalidInput(f"a job cannot hold a {type(value).__name__}")
