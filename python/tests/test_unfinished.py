"""A write that did not finish is not loaded as if it had."""

import datetime
import os
import uuid
from pathlib import Path
from typing import Any

import pytest
from moto.core import DEFAULT_ACCOUNT_ID
from moto.s3.models import s3_backends

import phantom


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
    with pytest.raises(phantom.InvalidInput, match="may have failed halfway"):
        cluster.load(name, tmp_path)


def test_a_failed_append_in_s3_is_refused(s3: Any) -> None:
    parts = [f"t/day={day}/part-00000-{uuid.uuid4()}.c000.csv" for day in [1, 2]]
    for key in [*parts, "t/_SUCCESS"]:
        s3.put_object(Bucket="graphs", Key=key, Body=b"1,2\n" if key in parts else b"")
    for key in [parts[0], "t/_SUCCESS"]:
        stored = s3_backends[DEFAULT_ACCOUNT_ID]["aws"].get_object("graphs", key)
        assert stored
        stored.last_modified -= datetime.timedelta(days=1)
    with phantom.local(nodes=2, threads=1, memory="1GiB") as cluster:
        for path in ["t", "t/day=2", "t/*/*.csv"]:
            with pytest.raises(phantom.InvalidInput, match="allow_unmarked=True"):
                cluster.load("g", f"s3://graphs/{path}")
        assert cluster.load("g", "s3://graphs/t", allow_unmarked=True).repeated_edges == 1
