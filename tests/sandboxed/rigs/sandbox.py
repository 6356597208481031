"""Runs one test in network, mount and process namespaces of its own, and reports how it ended.

This program is the first process there, and the test is its child. When it exits, the kernel ends
every other process, drops the mounts with the test's files, and frees the loop devices. The report
is one line of JSON on standard output. All else goes to standard error.
"""

import enum
import importlib
import json
import os
import select
import signal
import sys
import time
import traceback

from audit.testbed import network

from .cluster import SCRATCH
from .disks import thaw_all
from .waiting import Inconclusive

TIME_LIMIT = 210


class Ending(enum.Enum):
    HELD = "the bug did not show"
    SHOWN = "the bug showed"
    INCONCLUSIVE = "INCONCLUSIVE"
    BROKEN = "THE RIG BROKE"
    OUT_OF_TIME = "OUT OF TIME"


def call(module: str, name: str) -> tuple[Ending, str]:
    try:
        getattr(importlib.import_module(module), name)()
    except AssertionError as failure:
        return Ending.SHOWN, str(failure)
    except Inconclusive as reason:
        return Ending.INCONCLUSIVE, str(reason)
    except Exception as error:
        traceback.print_exc()
        return Ending.BROKEN, repr(error)
    return Ending.HELD, ""


def supervise(test: int) -> bool:
    """Reaps orphans until the test ends. Gives false if time runs out first, or standard input closes."""
    deadline = time.monotonic() + TIME_LIMIT
    while time.monotonic() < deadline:
        ended, _ = os.waitpid(-1, os.WNOHANG)
        if ended == test:
            return True
        if not ended and select.select([sys.stdin], [], [], 0.05)[0]:
            break
    return False


def main(module: str, name: str):
    network.isolate()
    SCRATCH.mkdir()
    os.chdir(SCRATCH)
    os.environ["TMPDIR"] = str(SCRATCH)
    report = os.dup(sys.stdout.fileno())
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    began = time.monotonic()

    def tell(ending: Ending, said: str):
        said = f"{' '.join(said.split())[:400]} [{time.monotonic() - began:.0f} s]"
        os.write(report, f"{json.dumps([ending.value, said])}\n".encode())

    test = os.fork()
    if test == 0:
        tell(*call(module, name))
        sys.stdout.flush()
        os._exit(0)
    try:
        if not supervise(test):
            os.kill(test, signal.SIGKILL)
            tell(Ending.OUT_OF_TIME, "it was stopped")
    finally:
        thaw_all()


if __name__ == "__main__":
    main(*sys.argv[1:])
