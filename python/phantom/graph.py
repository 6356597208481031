"""A snapshot: its rows, and the batches that are submitted to it."""

from __future__ import annotations

import contextlib
import functools
import json
import os
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Literal

import pyarrow as pa

from . import _html, _tables
from ._command import Command, StrPath
from .algorithms import Algorithms
from .batch import Batch
from .errors import InvalidInput, NotFound
from .jobs import Job, _ids
from .options import (
    Id,
    Mirroring,
    Scheduling,
    Scope,
    ScopeWithSources,
    Sizing,
    Sources,
    as_dict,
    check_filter,
    checked,
)

if TYPE_CHECKING:
    from typing_extensions import Unpack

Jobs = StrPath | Iterable[Mapping[str, Any]]
"""A batch file, or its lines as dicts."""

OPERATOR = ".operator"
"""What `loaded_by` says for the operator."""


@dataclass(frozen=True)
class Graph(Algorithms):
    """An immutable, directed graph in a cluster.

    Each algorithm queues a job and returns at once. All take `where`, `edge_where`, `isolated` and `uses`,
    and those with sources also `sources_where` and `missing_sources`. `phantom.options` describes them.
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
    user: str | None = field(repr=False, compare=False)
    """Who loaded it, unless the operator did."""
    bytes: int = field(repr=False, compare=False)
    """The size of one copy on disk."""
    reused: Mapping[str, Any] = field(repr=False, compare=False)
    """What its load took from the snapshot that `like` named: the `placement`, and so many `input_bytes`."""
    lost: bool = field(repr=False, compare=False)
    """Whether both copies of some part of it were gone when this object was made."""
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
            _loaded_by=(graph["user"] or OPERATOR) if graph.get("shadowed") else None,
            **{name: graph[name] for name in (*plain, "user", "bytes", "reused", "lost")},
        )

    def edges_among(
        self, ids: Sources, *, edge_where: str | None = None, limit: int | None = None
    ) -> pa.Table:
        """`src`, `dst` and the edge columns of the rows with both ends among `ids`, in any order.

        More rows than `limit`, which is 10,000 by default, raise an error that gives their number.
        """
        return self._edges("among_id", ids, edge_where, limit)

    def edges_at(
        self,
        ids: Sources,
        *,
        edge_where: str | None = None,
        latest: int | None = None,
        time: str | None = None,
        direction: Literal["out", "in", "both"] | None = None,
        limit: int | None = None,
    ) -> pa.Table:
        """As `edges_among`, for the rows with either end among `ids`.

        With `latest`, each vertex gives only so many of its rows: the latest by the column `time`, among
        those that it has sent (`out`), received (`in`) or both. That works at a hub of any size.
        """
        if isinstance(latest, bool | list):
            # False, or a list with nothing in it, would leave the flag out and fetch every row.
            raise InvalidInput(f"`latest` is a number, not a {type(latest).__name__}")
        return self._edges("at_id", ids, edge_where, limit, latest=latest, time=time, direction=direction)

    def vertex(self, id: Id, batch: Batch | int | None = None) -> dict[str, Any]:
        """One vertex's `id`, its `properties` and its `results`, as `phantom vertex --json` gives them.

        `results` has the vertex's row, or None, in each of your jobs of the `batch` that is done, by the
        job's name. The batch may have run on another snapshot. An unknown id raises `NotFound`.
        """
        wanted = _ids([id])
        if not wanted:
            raise InvalidInput(f"`id` is an id, and {id!r} is a missing value")
        if isinstance(batch, Batch):
            batch = batch._checked_id()
        elif isinstance(batch, bool | list):
            raise InvalidInput(f"`batch` is a batch or its id, not a {type(batch).__name__}")
        return dict(self._command("vertex", self.name, *wanted, batch=batch, loaded_by=self._loader()))

    def _edges(
        self, flag: str, ids: Sources, edge_where: str | None, limit: int | None, **flags: object
    ) -> pa.Table:
        check_filter(edge_where)
        listed = _ids(ids)
        if not listed:
            raise InvalidInput("give at least one id")
        flags |= {flag: listed, "edge_where": edge_where, "limit": limit, "loaded_by": self._loader()}
        rows = self._command("edges", self.name, **flags)
        id_kind = "text" if isinstance(rows[0]["src"] if rows else listed[0], str) else "integer"
        return _tables.from_json(rows, {"src": id_kind, "dst": id_kind, **self.edge_columns})

    def submit(self, jobs: Jobs, **scheduling: Unpack[Scheduling]) -> Batch:
        """Queues a batch file, or its lines as dicts. Jobs of one batch share passes over the edges."""
        return _submit(self._command, self.name, jobs, scheduling, loaded_by=self._loader())

    def estimate(
        self,
        jobs: Jobs | None = None,
        *,
        nodes: int | None = None,
        mirroring: Mirroring | None = None,
        **sizing: Unpack[Sizing],
    ) -> dict[str, Any]:
        """Predicts one node's peak memory in bytes, for the largest of these jobs or of a usual night.

        With `cores` and `machine_memory` it also plans the night, as `phantom.estimate` does.
        """
        flags = {"nodes": nodes, "mirroring": mirroring, "loaded_by": self._loader()}
        flags.update(checked(sizing, Sizing))
        with _batch_file(self._command, jobs) as file:
            return dict(self._command("estimate", self.name, jobs=file, **flags))

    def remove(self) -> None:
        """Removes the snapshot. Results computed on it stay readable."""
        self._command("rm", graph=self.name, loaded_by=self._loader())

    def _loader(self) -> str:
        """What `--loaded-by` must say to reach this snapshot, and no later one of its name."""
        return f"{self._owner() or ''}/{self.loaded_at or 0}"

    def _owner(self) -> str | None:
        """The loader to name, if one must be. It fails if another snapshot has taken this one's place."""
        namesakes = [graph for graph in self._command("graphs") if graph["name"] == self.name]
        for graph in namesakes:
            if (graph["user"], graph["loaded_at"], graph["load_seconds"]) == self._identity():
                if self._loaded_by or not graph.get("shadowed"):
                    return self._loaded_by
                if self.user is None:
                    return OPERATOR
                raise NotFound(f"{self.name!r} now means another snapshot; say `loaded_by={self.user!r}`")
        if namesakes:
            raise NotFound(f"this snapshot was removed; `cluster.graph({self.name!r})` gives the new one")
        return self._loaded_by

    def _identity(self) -> tuple[str | None, int | None, float]:
        return self.user, self.loaded_at, self._load_seconds

    def _summary(self) -> dict[str, Any]:
        return {
            name: getattr(self, name)
            for name in ("name", "vertices", "edges", "rows", "bytes", "loaded_at", "lost")
        }

    def _repr_html_(self) -> str:
        tables = {"vertices": self.columns, "edges": self.edge_columns}
        columns = [
            {"of": of, "column": name, "kind": kind} for of in tables for name, kind in tables[of].items()
        ]
        return _html.table([_html.summary(self)], "Snapshot") + _html.table(columns, "Columns")

    def _run(self, algorithm: str, scope: Scope, **parameters: Any) -> Job:
        fields = parameters | checked(scope, ScopeWithSources if "sources" in parameters else Scope)
        line = {name: value for name, value in fields.items() if value is not None}
        if "sources" in line:
            line["sources"] = _several(line["sources"])
        job = self.submit([{"name": algorithm, "algorithm": algorithm, **line}])[algorithm]
        # A misspelt column is known at once, and the traceback should point at the line that has it.
        job._status._raise_if_unsuccessful()
        return job


def _several(ids: Sources) -> Iterable[Any]:
    return [ids] if isinstance(ids, str) or not isinstance(ids, Iterable) else ids


def _submit(command: Command, graph: str, jobs: Jobs, scheduling: Scheduling, **flags: object) -> Batch:
    flags |= checked(scheduling, Scheduling)
    flags["no_sharing"] = not flags.pop("sharing", True)
    with _batch_file(command, jobs) as file:
        return Batch(command, command("submit", graph, file, **flags))


@contextlib.contextmanager
def _batch_file(command: Command | None, jobs: Jobs | None) -> Iterator[StrPath | None]:
    if jobs is None or isinstance(jobs, str | os.PathLike):
        yield jobs
        return
    if not isinstance(jobs, Iterable):
        raise InvalidInput(f"a batch is a path or a list of dicts, not a {type(jobs).__name__}")
    id_of = functools.cache(lambda used: used.id if command is None else used._id_at(command))
    with tempfile.NamedTemporaryFile("w", prefix="jobs-", suffix=".jsonl") as file:
        file.writelines(json.dumps(_with_ids(job, id_of), default=_plain) + "\n" for job in jobs)
        file.flush()
        yield file.name


def _with_ids(job: Mapping[str, Any], id_of: Callable[[Job], int]) -> dict[str, Any]:
    """The same job with an id for each `Job` that it uses."""
    line = as_dict(job, "each job of a batch")
    if isinstance(line.get("uses"), Mapping):
        line["uses"] = {
            alias: id_of(used) if isinstance(used, Job) else used for alias, used in line["uses"].items()
        }
    return line


def _plain(value: Any) -> Any:
    """NumPy's and Arrow's scalars, and any collection, as exactly the same in what JSON can hold."""
    if isinstance(value, Job):
        raise InvalidInput(
            'a job is read only through `uses`, as in uses={"j": job}, sources_where="j.id IS NOT NULL"'
        )
    if hasattr(value, "as_py"):
        return value.as_py()
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, Iterable) and not isinstance(value, bytes | bytearray):
        _tables.refuse_table(value, "sources")
        return list(value)
    if _tables.is_time(value):
        raise InvalidInput(
            f"a job cannot hold a {type(value).__name__}; a `window` is a number of seconds or of days"
        )
    if hasattr(value, "item") and isinstance(value.item(), int | float):
        return value.item()
    raise InvalidInput(f"a job cannot hold a {type(value).__name__}")
