"""What needs no cluster."""

from __future__ import annotations

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

from ._command import Command, StrPath
from .errors import WrongResult
from .graph import Jobs, _batch_file
from .options import Mirroring, Reading, Sizing, checked, reading_flags

if TYPE_CHECKING:
    from typing_extensions import Unpack


def estimate(
    *,
    vertices: int,
    edges: int,
    nodes: int | None = None,
    mirroring: Mirroring | None = None,
    jobs: Jobs | None = None,
    **sizing: Unpack[Sizing],
) -> dict[str, Any]:
    """Predicts one node's peak memory in bytes, for the largest job of a batch or of a usual night.

    With `cores` and `machine_memory`, the answer's `"night"` says how long the load and all the jobs take on
    `nodes` machines, or how many machines end them `within` a time.
    """
    counts = {"vertices": vertices, "edges": edges, "nodes": nodes}
    flags = {"mirroring": mirroring, **counts, **checked(sizing, Sizing)}
    with _batch_file(None, jobs) as file:
        return dict(Command()("estimate", jobs=file, **flags))


def verify(
    jobs: Jobs,
    results: StrPath,
    edges: StrPath | list[StrPath] | int | None = None,
    vertices: StrPath | list[StrPath] | None = None,
    *,
    spec: StrPath | None = None,
    used: Mapping[int, StrPath] | None = None,
    subgraph: bool = False,
    conditions: bool = False,
    **reading: Unpack[Reading],
) -> None:
    """Computes a batch's jobs again on this host, and raises `WrongResult` unless all agree.

    `jobs` are given as to `Graph.submit`, and the input as to `Cluster.load`.
    `results` is a folder that `Batch.save` wrote.
    `used` has the folders of earlier results that the jobs use by id.
    """
    flags = {"edges": edges, "vertices": vertices, "spec": spec, **reading_flags(reading)}
    flags["used"] = [f"{job}={folder}" for job, folder in (used or {}).items()]
    flags |= {"results": results, "subgraph": subgraph, "conditions": conditions}
    with _batch_file(None, jobs) as file:
        verdicts = Command()("verify", file, **flags)
    if wrong := [f'job "{verdict["name"]}": {verdict["error"]}' for verdict in verdicts if verdict["error"]]:
        raise WrongResult("\n".join(wrong))


def command(name: str, /, *arguments: object, **flags: object) -> Any:
    """Runs any command and returns its JSON, as in `command("catalogue restore", file, dir=folder)`."""
    return Command()(name, *arguments, **flags)
