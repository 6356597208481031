"""A write that did not finish is not loaded as if it had."""

import os
import uuid
from pathlib import Path

import pytest

import phantom


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/failed-append-loads-through-glob.md"
)
def test_a_failed_append_to_a_new_partition_is_refused(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    parts = [tmp_path / f"day={day}/part-00000-{uuid.uuid4()}.c000.csv" for day in [1, 2]]
    for part in parts:
        part.parent.mkdir()
        part.write_text("src,dst\n1,2\n")
    (tmp_path / "_SUCCESS").touch()
    assert cluster.load(f"{name}-whole", tmp_path).edges == 1
    for old in [parts[0], tmp_path / "_SUCCESS"]:
        os.utime(old, (0, 0))
    with pytest.raises(phantom.InvalidInput):
        cluster.load(name, tmp_path)
