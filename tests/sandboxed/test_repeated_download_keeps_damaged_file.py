"""A result is downloaded again, after its file has been damaged before the footer."""

import os

from .rigs import SCRATCH, Cluster, write_file


def test_the_command_mends_the_file_or_fails() -> None:
    del os.environ["PHANTOM_REPLACE"]
    cluster = Cluster(2)
    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    cluster.run("submit", "g", cluster.batch({"name": "parts", "algorithm": "cc"}), "--wait")
    download = ["result", str(cluster.job("parts")["id"]), "--out", str(SCRATCH / "out")]
    cluster.run(*download)
    file = SCRATCH / "out/result.parquet"
    damaged = b"PAR1" + bytes(16) + file.read_bytes()[20:]
    file.write_bytes(damaged)
    assert cluster.attempt(*download).returncode or file.read_bytes() != damaged, "the damaged file stays"
