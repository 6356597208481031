"""Made-up graphs to try things on."""

from pathlib import Path
from typing import Literal, NamedTuple

from ._command import Command, StrPath

Model = Literal["payments", "rmat", "chung-lu", "geometric", "hyperbolic", "chains", "rough"]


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
    model: Model = "payments",
    pad_bytes: int = 0,
    seed: int = 0,
    amounts: bool = False,
    string_ids: bool = False,
    wide: bool = False,
    night: int | None = None,
    fraud: bool = False,
) -> Generated:
    """Writes a graph into the folder `out`, as `phantom generate` does. It needs no cluster."""
    variant = {"amounts": amounts, "string_ids": string_ids, "wide": wide, "night": night}
    paths = Command()(
        "generate", out=out, edges=edges, model=model, pad_bytes=pad_bytes, seed=seed, fraud=fraud, **variant
    )
    return Generated(*(Path(paths[name]) for name in Generated._fields))
