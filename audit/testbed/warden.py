"""Ends an audit at once when it is told to stop or is killed, and leaves no disk frozen.

A process that waits for a frozen disk cannot die, and keeps the disk mounted. So the disk must be thawed by
a process that shares the audit's mounts, and does not end with it. That is the warden:

    the command    is what a signal reaches. All it does is keep a pipe to the warden open.
    the warden     has a session of its own, and is in the audit's network and mounts.
    the audit      is the first process of its namespace, so all others there end with it.
"""

import fcntl
import os
import select
import signal
import subprocess
import sys
import time
import uuid
from contextlib import suppress
from pathlib import Path

from . import network

FITHAW = 0xC0045878
FREEZABLE = Path("/run/phantom-audit-disks")
"""It has a link to each disk that may be frozen. Only the audit's own mounts have this folder."""
POLL_SECONDS = 0.05


def isolate() -> None:
    """Starts this program again under a warden. No process, mount or rule can outlive it."""
    if network.INSIDE in os.environ:
        network.shell("mount -t proc -o nosuid,nodev,noexec proc /proc")
        network.isolate()
        FREEZABLE.mkdir()
        return
    argv = [*network.unshare(), sys.executable, "-m", __name__, *sys.orig_argv]
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    # However this block ends, it closes the pipe and waits for the warden.
    with subprocess.Popen(
        argv, stdin=subprocess.PIPE, env=network.environment(), start_new_session=True
    ) as warden:
        sys.exit(warden.wait())


def note_freezable(disk: Path) -> None:
    """Call this before the disk is frozen."""
    (FREEZABLE / uuid.uuid4().hex).symlink_to(disk)


def _thaw_all() -> None:
    for link in FREEZABLE.glob("*"):
        # One that is not frozen refuses. One that is not mounted must not be taken for the host's disk.
        with suppress(OSError):
            if os.path.ismount(link.resolve()):
                folder = os.open(link, os.O_RDONLY)
                try:
                    fcntl.ioctl(folder, FITHAW, 0)
                finally:
                    os.close(folder)


def _watch(argv: list[str]) -> int:
    """This process can start only one other, since its first child is the first of a new namespace."""
    audit = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *argv], stdin=subprocess.DEVNULL)
    while audit.poll() is None and not select.select([sys.stdin], [], [], POLL_SECONDS)[0]:
        pass
    audit.kill()
    # It is gone only when all its processes are, and one of those may be freezing a disk just now.
    while audit.poll() is None:
        _thaw_all()
        time.sleep(POLL_SECONDS)
    _thaw_all()
    return audit.returncode if audit.returncode >= 0 else 128 - audit.returncode


if __name__ == "__main__":
    sys.exit(_watch(sys.argv[1:]))
