"""Reading stays inside `--memory`, and what cannot fit is refused."""

import io

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from .rigs import SCRATCH, Cluster, peak_mib, require, write_file
from .rigs.parquet import varint, with_footer

LIMIT = 128


def fixed_length_type(width: int) -> bytes:
    return b"\x15\x0e\x15" + varint(2 * width)


def forged_file() -> str:
    """Writes 40 NULLs of 61 bytes each, and then changes that width to 512 MiB in the footer."""
    written = io.BytesIO()
    table = pa.table({"id": range(40), "digest": pa.array([None] * 40, pa.binary(61))})
    pq.write_table(
        table, written, use_dictionary=False, write_statistics=False, store_schema=False, compression="none"
    )
    contents = written.getvalue()
    start = len(contents) - 8 - int.from_bytes(contents[-8:-4], "little")
    footer = contents[start:-8]
    require(footer.count(fixed_length_type(61)) == 1, "the width is not to be found in the footer")
    forged = footer.replace(fixed_length_type(61), fixed_length_type(512 << 20))
    return write_file(with_footer(contents[:start], forged), ".parquet")


@pytest.mark.xfail(reason="each NULL is padded to its column's width, outside the budget")
def test_very_wide_nulls_take_no_node_past_its_limit():
    cluster = Cluster(2, "--memory", f"{LIMIT}MiB", "--load-root", SCRATCH)
    nodes = cluster.nodes()
    tables = ["--edges", write_file("src,dst\n1,2\n"), "--vertices", forged_file()]

    cluster.attempt("load", "g", *tables, token=cluster.user("intruder"), seconds=15)
    peaks = [peak_mib(node) for node in nodes]
    assert all(0 < peak <= LIMIT for peak in peaks), f"the nodes' peaks are {peaks} MiB, of {LIMIT}"
