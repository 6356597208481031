"""Runs this folder's tests side by side, each in a sandbox, and tells pytest how each one ended."""

import functools
import json
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from .rigs.cluster import BINARY, ROOT
from .rigs.sandbox import TIME_LIMIT, Ending

FOLDER = Path(__file__).parent
ENVIRONMENT = os.environ | {
    "PATH": f"{os.environ['PATH']}:/usr/sbin",
    "PYTHONPATH": f"{ROOT}:{FOLDER.parent}:{ROOT / 'python'}",
    "PHANTOM_BIN": str(BINARY),
    "PHANTOM_REPLACE": "1",
}


def pytest_configure(config):
    config.addinivalue_line("markers", "needs(*names): skip without these commands, or without 'root'")
    config.addinivalue_line("markers", "known_issue(reason): shows an open bug, and is expected to fail")
    config.addinivalue_line("markers", "slow: takes over a minute, and so starts before the others")


@pytest.fixture(scope="session", autouse=True)
def sandboxes(request):
    """Starts all the tests that were selected, and gives each one's future ending."""
    items = [item for item in request.session.items if item.path.parent == FOLDER and not lacks(item)]
    items.sort(key=lambda item: not item.get_closest_marker("slow"))
    # A sandbox ends when this pipe closes, so none outlives pytest, however that ends.
    lifeline, our_end = os.pipe()
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) * 2 // 3)) as pool:
        futures = {item: pool.submit(run_in_sandbox, item, lifeline) for item in items}
        yield futures
        pool.shutdown(wait=False, cancel_futures=True)
        os.close(our_end)
    os.close(lifeline)


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """Reports what became of the test in its sandbox, instead of calling it here."""
    if missing := lacks(pyfuncitem):
        pytest.skip(f"NOT RUN: it needs {' and '.join(missing)}")
    ending, said, output = pyfuncitem.funcargs["sandboxes"][pyfuncitem].result()
    print(output)
    if ending == Ending.HELD:
        return True
    # Only the bug itself counts as the expected failure, and a broken set-up does not.
    if ending == Ending.SHOWN and (mark := pyfuncitem.get_closest_marker("known_issue")):
        pytest.xfail(f"{mark.args[0]}: {said}")
    pytest.fail(f"{ending.value}: {said}", pytrace=False)


def lacks(item: pytest.Item) -> list[str]:
    """What a test needs and this host does not have."""
    names = ["ip", *(name for mark in item.iter_markers("needs") for name in mark.args)]
    missing = [name for name in names if not has(name)]
    return missing if has_namespaces() else [*missing, "root or user namespaces"]


def has(name: str) -> bool:
    return os.geteuid() == 0 if name == "root" else bool(shutil.which(name, path=ENVIRONMENT["PATH"]))


@functools.cache
def has_namespaces() -> bool:
    user = ["--map-root-user"] if os.geteuid() else []
    argv = ["unshare", *user, "--net", "--mount", "--pid", "--fork", "--mount-proc", "true"]
    return has("unshare") and subprocess.run(argv, capture_output=True).returncode == 0


def run_in_sandbox(item: pytest.Function, lifeline: int) -> tuple[Ending, str, str]:
    """Gives the test's ending, its reason, and all that it printed."""
    argv = [sys.executable, "-m", f"{__package__}.rigs.sandbox", item.module.__name__, item.name]
    # Files never make us wait, as a pipe would while some stuck process held it open.
    with tempfile.TemporaryFile("w+") as report, tempfile.TemporaryFile("w+", errors="replace") as output:
        sandbox = subprocess.Popen(
            argv, stdin=lifeline, stdout=report, stderr=output, env=ENVIRONMENT, start_new_session=True
        )
        try:
            sandbox.wait(TIME_LIMIT + 30)
        except subprocess.TimeoutExpired:
            sandbox.kill()
        report.seek(0)
        output.seek(0)
        printed = output.read()
        if line := report.readline():
            ending, said = json.loads(line)
            return Ending(ending), said, printed
        return Ending.BROKEN, f"its sandbox gave no report: {printed[-300:]!r}", printed
