"""What needs no cluster."""

from __future__ import annotations

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

from ._command import Command, StrPath
from .errors import WrongResult
from .options import Mirroring, Reading, reading_flags

if TYPE_CHECKING:
    from typing_extensions import Unpack


def estimate(
    *, vertices: int, edges: int, nodes: int, mirroring: Mirroring | None = None, jobs: StrPath | None = None
) -> dict[str, Any]:
    """Predicts one node's peak memory in bytes, for the largest job of a batch file or of a usual night."""
    counts = {"vertices": vertices, "edges": edges, "nodes": nodes}
    return dict(Command()("estimate", mirroring=mirroring, jobs=jobs, **counts))


def verify(
    jobs: StrPath,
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
    """Computes a batch file's jobs again on this host, and raises `WrongResult` unless all agree.

    `results` is a folder that `Batch.save` wrote, and the input is given as it was to `Cluster.load`.
    `used` has the folders of earlier results that the jobs use by id.
    """
    flags = {"edges": edges, "vertices": vertices, "spec": spec, **reading_flags(reading)}
    flags["used"] = [f"{job}={folder}" for job, folder in (used or {}).items()]
    verdicts = Command()("verify", jobs, results=results, subgraph=subgraph, conditions=conditions, **flags)
    if wrong := [f'job "{verdict["name"]}": {verdict["error"]}' for verdict in verdicts if verdict["error"]]:
        raise WrongResult("\n".join(wrong))


def command(name: str, /, *arguments: object, **flags: object) -> Any:
    """Runs any command and returns its JSON, as in `command("catalogue restore", file, dir=folder)`."""
    return Command()(name, *arguments, **flags)
