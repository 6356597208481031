"""No input crashes a process, and a load's request takes a bounded part of the coordinator's memory.

The file has 360 kB. Its one struct has a long name, which the reader copies for each of many fields.
The footer is written by hand, in Thrift's compact protocol.
"""

import pytest

from .rigs import SCRATCH, Cluster, peak_mib, write_file
from .rigs.parquet import varint, with_footer

NAME_BYTES = 200_000
FIELDS = 15_000


def int64_field(name: bytes) -> bytes:
    return b"\x15\x04\x25\x00\x18" + varint(len(name)) + name + b"\0"


def struct_field(name: bytes, children: int) -> bytes:
    return b"\x35\x00\x18" + varint(len(name)) + name + b"\x15" + varint(2 * children) + b"\0"


def forged_file() -> str:
    root_of_three = b"\x48\x01s\x15\x06\0"
    schema = [
        root_of_three,
        int64_field(b"src"),
        int64_field(b"dst"),
        struct_field(b"x" * NAME_BYTES, FIELDS),
    ]
    schema += [int64_field(b"%x" % number) for number in range(FIELDS)]
    footer = b"\x15\x02\x19\xfc" + varint(len(schema)) + b"".join(schema) + b"\x16\x00\x19\x0c\0"
    return write_file(with_footer(b"PAR1", footer), ".parquet")


@pytest.mark.xfail(reason="each leaf of a Parquet schema copies the names above it")
def test_a_small_footer_takes_little_of_the_coordinator():
    cluster = Cluster(2, "--memory", "128MiB", "--load-root", SCRATCH)
    coordinator = cluster.coordinator()

    cluster.attempt("load", "g", "--edges", forged_file(), token=cluster.user("intruder"), seconds=120)
    assert 0 < peak_mib(coordinator) <= 512, f"the coordinator's peak is {peak_mib(coordinator)} MiB"
