"""What the tests share. Nothing here cleans up or asserts: the sandbox does the one, and tests the other."""

from .cluster import (
    BINARY,
    ENDLESS,
    SCRATCH,
    Client,
    Cluster,
    http,
    peak_mib,
    signal_process,
    write_file,
)
from .disks import ext4, frozen, run
from .machines import Machines
from .waiting import require, until, wait_for

__all__ = [
    "BINARY",
    "ENDLESS",
    "SCRATCH",
    "Client",
    "Cluster",
    "Machines",
    "ext4",
    "frozen",
    "http",
    "peak_mib",
    "require",
    "run",
    "signal_process",
    "until",
    "wait_for",
    "write_file",
]
