"""Starting a cluster or finding one, and loading snapshots into it."""

from __future__ import annotations

import contextlib
import dataclasses
import os
import re
import shutil
import tempfile
import warnings
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

from . import _html, _tables
from ._command import Command, StrPath, at_exit
from ._wording import in_python
from .batch import Batch
from .errors import Forbidden, InvalidInput, NotFound
from .graph import OPERATOR, Graph, Jobs, _submit
from .jobs import Job, JobStatus
from .options import Mirroring, Reading, Scheduling, column_list, reading_flags

if TYPE_CHECKING:
    from typing_extensions import Unpack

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
        mirroring: Mirroring | None = None,
        like: Graph | str | None = None,
        **reading: Unpack[Reading],
    ) -> Graph:
        """Loads a snapshot, and returns when it is stored on two machines.

        A table is a path or an `s3://`, `gs://` or `abfss://` URL that every node can read,
        `iceberg://CATALOGUE/NAMESPACE.TABLE`, an Arrow, pandas or Polars table, or a list of any of these.
        `edges` may also be a NetworkX graph, or be left to a TOML `spec`.
        A pyiceberg table is read by the nodes, at the version that its catalogue gave.
        With a `model`, the nodes make up a graph of so many `edges`.
        If the name is taken, it succeeds only if the same unchanged files and flags made that snapshot.
        """
        flags = reading_flags(reading)
        if spec is None and (edges is None or (isinstance(edges, list | tuple) and not edges)):
            raise InvalidInput("give `edges`, a table of them, or `spec`, a TOML file that lists tables")
        isolated = []
        if _tables.is_networkx(edges):
            # The table of an undirected graph has each edge both ways already.
            was_to_be_doubled = _tables.is_undirected(edges) and flags.pop("undirected", None)
            if was_to_be_doubled and re.search(r"(?i)\b(src|dst)\b", flags.get("edge_where") or ""):
                raise InvalidInput(
                    "`edge_where` names `src` or `dst`, but an undirected graph's edges have no first end; "
                    "leave out `undirected` to filter each direction by itself, or filter the graph first"
                )
            isolated = [] if vertices is None else _tables.isolated_nodes(edges)
            edges, nodes, renamed = _tables.from_networkx(edges)
            if vertices is not None:
                renamed.pop("id", None)
            if (
                isolated
                and not isinstance(vertices, str | os.PathLike | list | tuple)
                and not _is_iceberg(vertices)
            ):
                vertices = _tables.with_nodes(vertices, isolated, flags.get("id") or "id")
                isolated = []
            flags = {
                **flags,
                **{flag: name for flag, name in renamed.items() if flags.get(flag) in (None, flag)},
            }
            vertices = nodes if vertices is None else vertices
        with contextlib.ExitStack() as staged:

            def paths(tables: Any) -> list[StrPath | None]:
                parts = tables if isinstance(tables, list | tuple) else [tables]
                return [staged.enter_context(self._staged(part)) for part in parts]

            described = self._command(
                "load",
                name,
                edges=edges if flags.get("model") else paths(edges),
                vertices=paths(vertices),
                spec=spec,
                mirroring=mirroring,
                like=like.name if isinstance(like, Graph) else like,
                **flags,
            )
        for warning in described["warnings"]:
            warnings.warn(in_python(warning), stacklevel=2)
        graph = Graph._from_json(self._command, described)
        if isolated:
            _refuse_without(graph, isolated)
        return graph

    def submit(
        self,
        graph: str,
        jobs: Jobs,
        *,
        await_load: int = 0,
        loaded_by: str | None = None,
        **scheduling: Unpack[Scheduling],
    ) -> Batch:
        """As `Graph.submit`, to a snapshot that may still be loading.

        With `await_load` it runs only on a load that is running, or that succeeds within so many seconds
        before or after this call.
        `loaded_by` is as for `graph`.
        """
        patience = f"{await_load}s" if await_load else None
        return _submit(self._command, graph, jobs, scheduling, await_load=patience, loaded_by=loaded_by)

    def graphs(self) -> dict[str, Graph]:
        """Every snapshot that the token may use, by name. One whose name means another is `NAME/LOADER`."""
        graphs = [Graph._from_json(self._command, graph) for graph in self._command("graphs")]
        return _html.ByName({"/".join(filter(None, [it.name, it._loaded_by])): it for it in graphs})

    def graph(self, name: str, *, loaded_by: str | None = None) -> Graph:
        """A snapshot that was loaded earlier: your own, or else the operator's.

        Jobs on another user's are refused unless `loaded_by` names that user. It may also be ".operator".
        """
        graphs = self.graphs()
        for key, graph in graphs.items():
            if graph.name == name and (loaded_by == (graph.user or OPERATOR) if loaded_by else key == name):
                return dataclasses.replace(graph, _loaded_by=loaded_by)
        whose = f" of {loaded_by}" if loaded_by else ""
        raise NotFound(f"there is no snapshot {name!r}{whose}; there are: {', '.join(graphs) or 'none'}")

    def jobs(self, *, user: str | None = None) -> list[Job]:
        """Every job that the token may see, oldest first."""
        return _html.Listing(
            Job(self._command, JobStatus._from_json(job)) for job in self._command("jobs", user=user)
        )

    def job(self, id: int) -> Job:
        """A job that was submitted earlier. Jobs outlive the program that submitted them."""
        try:
            return Job(self._command, JobStatus._from_json(self._command("jobs", id)[0]))
        except Forbidden:
            raise NotFound(f"there is no job {id} of yours") from None

    def batches(self) -> list[dict[str, Any]]:
        """Every batch with a job that the token may see, oldest first, with a count of those by state."""
        return _html.Listing(self._command("batches"))

    def batch(self, id: int) -> Batch:
        """A batch that was submitted earlier, or as much of it as the token may see."""
        return Batch(self._command, {"id": id, "jobs": self._command("jobs", batch=id)})

    def loads(self) -> list[dict[str, Any]]:
        """The loads that have not ended, each with its `progress` and why it is `waiting`."""
        return _html.Listing(self._command("loads"))

    def failed_loads(self) -> list[dict[str, Any]]:
        """The loads of the last day that failed, were refused or were cancelled, the newest first."""
        return _html.Listing(self._command("failed-loads"))

    def cancel_load(self, name: str, *, loaded_by: str | None = None) -> None:
        """Ends the load of this snapshot, and leaves nothing of it behind."""
        self._command("cancel", load=name, loaded_by=loaded_by)

    def dashboard(self, job: Job | None = None) -> str:
        """A link that opens the dashboard, or a job in it. It contains your token."""
        return str(self._command("dashboard")["url"]) + (f"&job={job.id}" if job else "")

    def status(self) -> dict[str, Any]:
        """The cluster's processes and their health, as `phantom status --json` gives them.

        Each node's `slow` is None, or why work is being kept from it although it is up.
        """
        return dict(self._command("status"))

    def drain(self, node: str, *, wait: bool = False) -> None:
        """Moves every copy off a node, which then leaves the cluster. Only the operator may."""
        self._command("drain", node, wait=wait)

    def give_up(self, *names: str, yes: bool = False) -> dict[str, Any]:
        """Says what is lost without these nodes, machines or racks, by default all that are down.

        With `yes` the cluster forgets them, and the jobs that wait for them fail. Only the operator may.
        """
        return dict(self._command("give-up", *names, yes=yes))

    def issue_token(self, user: str) -> str:
        """A new token for a user, which ends their old one. Only the operator may."""
        return str(self._command("token issue", user)["token"])

    def revoke_token(self, user: str) -> None:
        """Ends a user's token. Only the operator may."""
        self._command("token revoke", user)

    def users(self) -> list[str]:
        """Those who have a token. Only the operator may ask."""
        return list(self._command("token list"))

    def grant(
        self,
        pattern: str,
        user: str,
        *,
        except_: str | Iterable[str] = (),
        allow_unknown_columns: bool = False,
    ) -> dict[str, Any]:
        """Lets `user` run jobs on the snapshots whose names match a glob, now or later.

        It does not open the columns in `except_`, nor then any that its snapshots do not have yet. Each must
        be in some matching snapshot, unless you `allow_unknown_columns`. Anyone but the operator grants
        only what they loaded.
        """
        columns = column_list(except_)
        if isinstance(except_, str) and "," in except_:
            raise InvalidInput("give `except_` as a list of columns")
        flags: dict[str, Any] = {"except": columns, "allow_unknown_columns": allow_unknown_columns}
        return dict(self._command("grant", pattern, user=user, **flags))

    def revoke(self, pattern: str, user: str) -> None:
        """Ends the grant with exactly this pattern, and fails the jobs that needed it. Results stay."""
        self._command("revoke", pattern, user=user)

    def grants(self) -> list[dict[str, Any]]:
        """The grants that the token's user has given or been given. The operator gets all."""
        return _html.Listing(self._command("grants"))

    def quotas(self) -> list[dict[str, Any]]:
        """The token's `limits` and how much is `used`. The operator gets the default, then every user's."""
        return _html.Listing(self._command("quota list"))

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

    def command(self, name: str, /, *arguments: object, **flags: object) -> Any:
        """As `phantom.command`, on this cluster."""
        return self._command(name, *arguments, **flags)

    def _repr_html_(self) -> str:
        shown = ("id", "machine", "rack", "state", "slow", "memory", "memory_limit")
        return _html.table(({name: node[name] for name in shown} for node in self.status()["nodes"]), "Nodes")

    def close(self) -> None:
        """Stops the cluster if this object started it."""

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @contextlib.contextmanager
    def _staged(self, table: Any) -> Iterator[StrPath | None]:
        """A path from which the nodes can read `table`, until the load ends."""
        if _is_iceberg(table):
            # A table of pyiceberg, as its catalogue has committed it.
            table = re.sub(r"^s3[an]:", "s3:", re.sub(r"^file:/+", "/", table.metadata_location))
        if table is None or isinstance(table, str | os.PathLike):
            yield table
            return
        if self._staging is None:
            raise InvalidInput(
                "the nodes cannot see a table in this process's memory; "
                "pass staging=, a folder that they all share, or write Parquet to a bucket and load that"
            )
        # Its mode follows the umask, unlike a temporary file's, since the nodes may run as another user.
        path = Path(self._staging, f"phantom-{os.urandom(8).hex()}.parquet")
        try:
            _tables.write_parquet(table, path)
            yield path
        finally:
            path.unlink(missing_ok=True)


def _is_iceberg(table: object) -> bool:
    return hasattr(table, "metadata_location") and not hasattr(table, "columns")


def _refuse_without(graph: Graph, nodes: list[Any]) -> None:
    """Removes a snapshot whose vertex files lack some of the isolated `nodes` of its NetworkX graph."""
    job = graph.degree(sources=nodes, missing_sources="skip").wait()
    lacking = len(nodes) - (job.status().rows or 0)
    job.remove()
    if lacking:
        graph.remove()
        raise InvalidInput(
            f"`vertices` lacks {lacking} of the graph's isolated nodes; list them there, give it as one "
            "table in memory, or remove them from the graph"
        )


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
    **flags: object,
) -> LocalCluster:
    """Starts a cluster on this host, as `phantom up` does. `threads` and `memory` are for each node.

    Snapshots and results are deleted when it stops, unless it is given a `dir` to keep them in.
    Any other flag of `up` is an argument too, such as `tls=True` or `export_root=[folder]`.
    """
    folder = Path(dir or tempfile.mkdtemp(prefix="phantom-")).absolute()
    try:
        sizes = {"nodes": nodes, "machines": machines, "racks": racks, "threads": threads, "memory": memory}
        Command()("up", dir=folder, **sizes, **flags)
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
