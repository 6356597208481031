"""File systems of a test's own, which it may freeze."""

import subprocess
from contextlib import contextmanager
from pathlib import Path

from .cluster import SCRATCH

MOUNTS = SCRATCH / "mounts"


def run(*argv):
    subprocess.run([str(word) for word in argv], check=True)


def ext4(name: str) -> Path:
    """Mounts a small ext4 on a loop device, which only root can do."""
    folder = MOUNTS / name
    image = SCRATCH / f"{name}.ext4"
    folder.mkdir(parents=True)
    run("truncate", "--size=128M", image)
    run("mkfs.ext4", "-q", image)
    run("mount", "-o", "loop", image, folder)
    return folder


@contextmanager
def frozen(folder: Path):
    """Every write to a file system that `ext4` gave waits until this ends."""
    run("fsfreeze", "--freeze", folder)
    try:
        yield
    finally:
        run("fsfreeze", "--unfreeze", folder)


def thaw_all():
    """A process that waits for a frozen file system cannot be killed, so this must precede the end."""
    for folder in MOUNTS.glob("*"):
        if folder.is_mount():
            subprocess.run(["fsfreeze", "--unfreeze", folder], capture_output=True)
