"""Starting a cluster or finding one, and loading snapshots into it."""

from __future__ import annotations

import contextlib
import dataclasses
import os
import shutil
import tempfile
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, TypeVar

import pyarrow.parquet as pq

from . import _tables
from ._command import Command, StrPath, at_exit
from .errors import InvalidInput, NotFound
from .graph import Graph, _submit
from .jobs import Batch, Job, JobStatus

Mirroring = Literal["partial", "none", "full", "full-records"]
_Self = TypeVar("_Self", bound="Cluster")


class Cluster:
    """A running cluster. Get one from `connect`, `local` or `phantom.ray.start`."""

    def __init__(self, command: Command, staging: StrPath | None) -> None:
        self._command = command
        self._staging = staging

    def load(
        self,
        name: str,
        edges: StrPath | Any | None = None,
        vertices: StrPath | Any | None = None,
        *,
        spec: StrPath | None = None,
        src: str | None = None,
        dst: str | None = None,
        id: str | None = None,
        edge_where: str | None = None,
        edge_columns: str | Sequence[str] = (),
        undirected: bool = False,
        string_ids: bool = False,
        types: Mapping[str, str] | None = None,
        missing_header: str | None = None,
        header: bool | None = None,
        delimiter: str | None = None,
        comment: str | None = None,
        quote: str | None = None,
        escape: str | None = None,
        null: str | Iterable[str] = (),
        allow_empty: bool = False,
        allow_unmatched: bool = False,
        mirroring: Mirroring | None = None,
        like: Graph | str | None = None,
    ) -> Graph:
        """Loads a snapshot, and returns when it is stored on two machines.

        A table is a path or an `s3://` URL that every node can read, or an Arrow, pandas or Polars table,
        or a list of any of these. `edges` may also be a NetworkX graph, or be left to a TOML `spec`.
        The other arguments are the flags of `phantom load`, and `header=False` is `--no-header`.
        If the name is taken, it succeeds only if the same unchanged files and flags made that snapshot.
        """
        if not isinstance(edge_where, str | None):
            # False, or a list with nothing in it, would leave the flag out and load every edge.
            raise InvalidInput(f"`edge_where` is SQL in a string, not a {type(edge_where).__name__}")
        if _tables.is_networkx(edges):
            edges, nodes = _tables.from_networkx(edges)
            vertices = nodes if vertices is None else vertices
        with contextlib.ExitStack() as staged:

            def paths(tables: Any) -> list[StrPath | None]:
                parts = tables if isinstance(tables, list | tuple) else [tables]
                return [staged.enter_context(self._staged(part)) for part in parts]

            described = self._command(
                "load",
                name,
                edges=paths(edges),
                vertices=paths(vertices),
                spec=spec,
                src=src,
                dst=dst,
                id=id,
                edge_where=edge_where,
                edge_columns=[edge_columns] if isinstance(edge_columns, str) else list(edge_columns),
                undirected=undirected,
                string_ids=string_ids,
                type=[f"{column}={kind}" for column, kind in (types or {}).items()],
                missing_header=missing_header,
                header=bool(header),
                no_header=header is not None and not header,
                delimiter=delimiter,
                comment=comment,
                quote=quote,
                escape=escape,
                null=null if isinstance(null, str) else list(null),
                allow_empty=allow_empty,
                allow_unmatched=allow_unmatched,
                mirroring=mirroring,
                like=like.name if isinstance(like, Graph) else like,
            )
        for warning in described["warnings"]:
            warnings.warn(warning, stacklevel=2)
        return Graph._from_json(self._command, described)

    def submit(
        self,
        graph: str,
        jobs: StrPath | Iterable[Mapping[str, Any]],
        *,
        await_load: int = 0,
        loaded_by: str | None = None,
        checkpoint_every: int | None = None,
        sharing: bool = True,
        groups: int | None = None,
    ) -> Batch:
        """As `Graph.submit`, to a snapshot that may still be loading.

        With `await_load` it runs only on a load that is running, or that succeeds within so many seconds
        before or after this call.
        `loaded_by` is as for `graph`.
        """
        flags = {"checkpoint_every": checkpoint_every, "no_sharing": not sharing, "groups": groups}
        patience = f"{await_load}s" if await_load else None
        return _submit(self._command, graph, jobs, {**flags, "await_load": patience, "loaded_by": loaded_by})

    def graphs(self) -> dict[str, Graph]:
        """Every snapshot that the token may use, by name."""
        return {graph["name"]: Graph._from_json(self._command, graph) for graph in self._command("graphs")}

    def graph(self, name: str, *, loaded_by: str | None = None) -> Graph:
        """A snapshot that was loaded earlier.

        Its jobs are refused unless you or the operator loaded it, or `loaded_by` names the user who did.
        """
        graphs = self.graphs()
        if name not in graphs:
            raise NotFound(f"there is no snapshot {name!r}; there are: {', '.join(graphs) or 'none'}")
        return dataclasses.replace(graphs[name], _loaded_by=loaded_by)

    def jobs(self) -> list[Job]:
        """Every job that the token may see, oldest first."""
        return [Job(self._command, JobStatus._from_json(job)) for job in self._command("jobs")]

    def job(self, id: int) -> Job:
        """A job that was submitted earlier. Jobs outlive the program that submitted them."""
        for job in self.jobs():
            if job.id == id:
                return job
        raise NotFound(f"there is no job {id}")

    def status(self) -> dict[str, Any]:
        """The cluster's processes and their health, as `phantom status --json` gives them.

        Each node's `slow` is None, or why work is being kept from it although it is up.
        """
        return dict(self._command("status"))

    def give_up(self, *names: str, yes: bool = False) -> dict[str, Any]:
        """Says what is lost without these nodes, machines or racks, by default all that are down.

        With `yes` the cluster forgets them, and the jobs that wait for them fail. Only the operator may.
        """
        return dict(self._command("give-up", *names, yes=yes))

    def grant(self, pattern: str, user: str, *, except_: str | Iterable[str] = ()) -> dict[str, Any]:
        """Lets `user` run jobs on the snapshots whose names match a glob, now or later.

        It does not open the columns in `except_`. Anyone but the operator grants only what they loaded.
        """
        columns = [except_] if isinstance(except_, str) else list(except_)
        if any("," in column for column in columns):
            raise InvalidInput("give `except_` as a list of columns, with no comma in any")
        return dict(self._command("grant", pattern, user=user, **{"except": columns}))

    def revoke(self, pattern: str, user: str) -> None:
        """Ends the grant with exactly this pattern, and fails the jobs that needed it. Results stay."""
        self._command("revoke", pattern, user=user)

    def grants(self) -> list[dict[str, Any]]:
        """The grants that the token's user has given or been given. The operator gets all."""
        return list(self._command("grants"))

    def quotas(self) -> list[dict[str, Any]]:
        """The token's `limits` and how much is `used`. The operator gets the default, then every user's."""
        return list(self._command("quota list"))

    def set_quota(self, user: str | None = None, **limits: int | str | None) -> dict[str, Any]:
        """Changes a user's limits, or without one the default for all users. Only the operator may.

        A limit is a number, a size such as `"1TiB"`, or None to return it to its default.
        """
        settings = [f"{name}={'default' if limit is None else limit}" for name, limit in limits.items()]
        return dict(self._command("quota set", *settings, user=user))

    def back_up_catalogue(self, file: StrPath) -> None:
        """Saves the catalogue to a file, for `phantom catalogue restore`. Only the operator may."""
        self._command("catalogue backup", file)

    def accept_catalogue_loss(self) -> None:
        """Has a leader that waits for machines go on without them, though they may know of writes it lacks.

        `status()` says under `waiting` which those are. Only the operator may.
        """
        self._command("catalogue accept-loss")

    def close(self) -> None:
        """Stops the cluster if this object started it."""

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @contextlib.contextmanager
    def _staged(self, table: Any) -> Iterator[StrPath | None]:
        """A path from which the nodes can read `table`, until the load ends."""
        if table is None or isinstance(table, str | os.PathLike):
            yield table
            return
        if self._staging is None:
            raise InvalidInput(
                "the nodes cannot see a table in this process's memory; "
                "pass staging=, a folder that they all share, or write Parquet to S3 and load that"
            )
        # Its mode follows the umask, unlike a temporary file's, since the nodes may run as another user.
        path = Path(self._staging, f"phantom-{os.urandom(8).hex()}.parquet")
        try:
            pq.write_table(_tables.to_arrow(table), path)
            yield path
        finally:
            path.unlink(missing_ok=True)


class LocalCluster(Cluster):
    """A cluster of processes on this host. It stops when it is closed, or when Python exits."""

    def __init__(self, dir: Path, temporary: bool) -> None:
        super().__init__(_aimed_at(dir, token=None, ca=None), staging=dir)
        self.dir = dir
        """Its folder, which the command line takes as `--cluster`."""
        self._stop = at_exit(_stop_local, dir, temporary, os.getpid())

    def close(self) -> None:
        self._stop()


def connect(
    url: StrPath | None = None,
    *,
    token: str | None = None,
    ca: StrPath | None = None,
    staging: StrPath | None = None,
) -> Cluster:
    """Finds a running cluster, and checks that it answers and accepts the token.

    `url` is the coordinators' URLs with commas between, or a local cluster's folder. What is left out comes
    from `PHANTOM_CLUSTER`, `PHANTOM_TOKEN` and `PHANTOM_CA`. `staging` is a folder that every node can read,
    through which tables in memory are loaded.
    """
    url = url or os.environ.get("PHANTOM_CLUSTER")
    if url is not None and "://" not in str(url):
        url = os.path.abspath(url)
        staging = staging or url
    if token is None and "PHANTOM_TOKEN_FILE" in os.environ:
        token = Path(os.environ["PHANTOM_TOKEN_FILE"]).read_text().strip()
    command = _aimed_at(url, token or os.environ.get("PHANTOM_TOKEN"), ca or os.environ.get("PHANTOM_CA"))
    cluster = Cluster(command, staging)
    cluster.graphs()
    return cluster


def local(
    nodes: int = 4,
    *,
    dir: StrPath | None = None,
    machines: int | None = None,
    racks: int | None = None,
    threads: int | None = None,
    memory: int | str | None = None,
) -> LocalCluster:
    """Starts a cluster on this host, as `phantom up` does. `threads` and `memory` are for each node.

    Snapshots and results are deleted when it stops, unless it is given a `dir` to keep them in.
    """
    folder = Path(dir or tempfile.mkdtemp(prefix="phantom-")).absolute()
    try:
        Command()(
            "up", dir=folder, nodes=nodes, machines=machines, racks=racks, threads=threads, memory=memory
        )
    except BaseException:
        if dir is None:
            _stop_local(folder, True, os.getpid())
        raise
    return LocalCluster(folder, temporary=dir is None)


def _aimed_at(cluster: StrPath | None, token: str | None, ca: StrPath | None) -> Command:
    """A command that ignores whichever other cluster the environment names."""
    return Command(
        {
            "PHANTOM_CLUSTER": None if cluster is None else str(cluster),
            "PHANTOM_TOKEN": token,
            "PHANTOM_TOKEN_FILE": None,
            "PHANTOM_CA": None if ca is None else os.path.abspath(ca),
        }
    )


def _stop_local(dir: Path, temporary: bool, owner: int) -> None:
    # A forked worker that exits must not take its parent's cluster with it.
    if os.getpid() != owner:
        return
    if (dir / "cluster.json").exists():
        Command()("down", dir=dir)
    if temporary:
        shutil.rmtree(dir)
