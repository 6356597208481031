"""Runs the `phantom` command, and turns its JSON into a value or an exception."""

import errno
import functools
import json
import os
import shutil
import subprocess
import weakref
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from importlib import metadata
from typing import Any

from ._wording import in_python
from .errors import BY_KIND, InvalidInput, PhantomError

StrPath = str | os.PathLike[str]

USAGE_ERROR = 2
# Linux takes 128 KiB in one argument, and a character may have four bytes.
LONGEST_LINE = 30_000


@functools.cache
def binary() -> str:
    """`PHANTOM_BIN`, or the binary installed with this package, which a notebook's PATH may lack."""
    try:
        installed = [
            str(file.locate()) for file in metadata.files("phantom-graph") or [] if file.name == "phantom"
        ]
    except metadata.PackageNotFoundError:
        installed = []
    found = shutil.which(os.environ.get("PHANTOM_BIN") or next(iter(installed), "phantom"))
    if found is None:
        raise PhantomError(
            "cannot find the phantom binary; run `pip install .` in a clone, or set PHANTOM_BIN"
        )
    return os.path.abspath(found)


def at_exit(stop: Callable[..., None], *arguments: object) -> Callable[[], object]:
    """Returns a function that calls `stop` once. If nobody has called it when Python exits, that does.

    Dropping the object that started a cluster must not stop it: other objects and programs may be using it.
    """
    # A class lives for as long as its module.
    return weakref.finalize(Command, stop, *arguments)


def flags(**options: object) -> list[str]:
    """`edge_where="x"` as `--edge-where=x`. A list repeats its flag; None and False leave it out."""
    argv = []
    for name, given in options.items():
        flag = "--" + name.replace("_", "-")
        for value in given if isinstance(given, list) else [given]:
            if value is not None and value is not False:
                argv.append(flag if value is True else f"{flag}={value}")
    return argv


@dataclass(frozen=True)
class Command:
    """The command, aimed at one cluster. It is aimed by environment, so no token is in the process list."""

    environment: Mapping[str, str | None] = field(default_factory=dict, repr=False)
    """Variables to set, or with None to unset."""

    def __call__(self, name: str, /, *arguments: object, **options: object) -> Any:
        merged = {**os.environ, **self.environment}
        words = ["--json", *name.split(), *flags(**options), "--", *map(str, arguments)]
        is_long = sum(map(len, words)) > LONGEST_LINE
        try:
            done = subprocess.run(
                [binary(), *(["--arguments-from-stdin"] if is_long else words)],
                env={variable: value for variable, value in merged.items() if value is not None},
                input=json.dumps(words) if is_long else "",
                capture_output=True,
                encoding="utf-8",
                errors="replace",
            )
        except (OSError, ValueError) as error:
            is_of_arguments = not isinstance(error, OSError) or error.errno == errno.E2BIG
            raise (InvalidInput if is_of_arguments else PhantomError)(
                f"cannot run `phantom {name}`: {error}"
            ) from error
        if not done.stdout:
            complaint = done.stderr.strip().removeprefix("error: ").partition("\n\n")[0]
            if done.returncode == USAGE_ERROR:
                raise InvalidInput(in_python(complaint))
            raise PhantomError(complaint or f"`phantom {name}` ended with status {done.returncode}")
        answer = json.loads(done.stdout)
        # A batch with a bad job exits non-zero too, but it answers with the batch, whose jobs say why.
        if done.returncode != 0 and "error" in answer:
            raise BY_KIND.get(answer["error"]["kind"], PhantomError)(in_python(answer["error"]["message"]))
        return answer
