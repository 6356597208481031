"""Made-up graphs to try things on."""

from __future__ import annotations

from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from ._command import Command, StrPath
from .options import Generating, checked

if TYPE_CHECKING:
    from typing_extensions import Unpack


class Generated(NamedTuple):
    """Where `generate` wrote a graph."""

    edges: Path
    vertices: Path
    jobs: Path
    """A batch file of 200 jobs that suit the graph."""


def generate(
    out: StrPath,
    *,
    edges: int,
    string_ids: bool = False,
    wide: bool = False,
    night: int | None = None,
    fraud: bool = False,
    days: int | None = None,
    jobs_only: bool = False,
    **generating: Unpack[Generating],
) -> Generated:
    """Writes a graph into the folder `out`, as `phantom generate` does. The default `model` is payments."""
    flags = {"model": "payments", **checked(generating, Generating)}
    flags |= {"string_ids": string_ids, "wide": wide, "night": night, "fraud": fraud, "jobs_only": jobs_only}
    paths = Command()("generate", out=out, edges=edges, days=days, **flags)
    return Generated(*(Path(paths[name]) for name in Generated._fields))
