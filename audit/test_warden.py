"""An audit that is stopped leaves nothing behind, though one of its processes waits for a frozen disk."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from .client import STUCK_SECONDS

FREEZER = """
import subprocess, sys
from pathlib import Path
from audit.testbed import disk, warden

warden.isolate()
block_disk = disk.BlockDisk(Path(sys.argv[1]))
with block_disk.frozen():
    writer = subprocess.Popen(["touch", block_disk.path / "file"])
    while "State:\\tD" not in Path(f"/proc/{writer.pid}/status").read_text():
        pass
    print("frozen", flush=True)
    writer.wait()
"""


def start(*arguments: str | Path) -> subprocess.Popen[str]:
    argv = [sys.executable, "-c", *arguments]
    root = Path(__file__).parent.parent
    return subprocess.Popen(argv, cwd=root, stdout=subprocess.PIPE, text=True, start_new_session=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="loop devices need root")
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_signal_ends_every_process_of_an_audit_with_a_frozen_disk(tmp_path: Path, number: int) -> None:
    audit = start(FREEZER, tmp_path / "disk")
    assert audit.stdout and audit.stdout.readline() == "frozen\n"
    os.killpg(audit.pid, number)
    # The writer has this output too, and cannot die before the thaw.
    assert audit.communicate(timeout=STUCK_SECONDS)[0] == ""
    assert audit.returncode != 0


@pytest.mark.skipif(os.geteuid() != 0, reason="others may not be allowed namespaces")
@pytest.mark.parametrize("status", [0, 1])
def test_an_audit_that_ends_by_itself_passes_its_status_on(status: int) -> None:
    audit = start(f"from audit.testbed import warden; warden.isolate(); exit({status})")
    audit.communicate(timeout=STUCK_SECONDS)
    assert audit.returncode == status
