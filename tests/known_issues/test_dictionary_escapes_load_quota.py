"""A load that would pass a quota is refused whole, however small its file is."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from .rigs import SCRATCH, Cluster, write_file

QUOTA_MIB = 100
ROWS = 20_000


@pytest.mark.xfail(reason="properties count at their size in the Parquet file")
def test_a_string_that_a_dictionary_keeps_once_counts_for_each_row():
    vertices = SCRATCH / "vertices.parquet"
    pq.write_table(pa.table({"id": range(ROWS), "terms": ["x" * 20_000] * ROWS}), vertices)
    cluster = Cluster(2, "--load-root", SCRATCH)
    analyst = cluster.user("analyst")
    cluster.run("quota", "set", "--user", "analyst", "load_bytes=1MiB", f"stored_bytes={QUOTA_MIB}MiB")

    cluster.attempt(
        "load", "g", "--edges", write_file("src,dst\n1,2\n"), "--vertices", vertices, token=analyst
    )
    stored = cluster.stored_bytes(analyst) >> 20
    assert stored <= QUOTA_MIB, f"the user stores {stored} MiB under a quota of {QUOTA_MIB}"
