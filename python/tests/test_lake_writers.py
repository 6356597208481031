"""A table loads while its writer commits, and a file that really changes still fails the load."""

import fcntl
import os
import shutil
import signal
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import Table

import phantom


def rows(*payers: int) -> pa.Table:
    return pa.table({"src": payers, "dst": [1000] * len(payers)})


def payers(cluster: phantom.Cluster, path: Path, held: Path, meanwhile: Callable[[], object]) -> list[int]:
    """Loads a table. Having looked at the `held` file, the load cannot open it until `meanwhile` ends."""
    with ThreadPoolExecutor() as pool, held.open("rb") as lease:
        # The kernel tells of the load with a signal, and this one ends no process.
        fcntl.fcntl(lease, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        load = pool.submit(cluster.load, uuid.uuid4().hex, path)
        while fcntl.fcntl(lease, fcntl.F_GETLEASE) == fcntl.F_WRLCK:
            assert not load.done(), load.exception()
            time.sleep(0.005)
        meanwhile()
    return sorted(row["id"] for row in load.result().degree().to_arrow().to_pylist() if row["out_degree"])


def unlink_later(link: Path) -> Callable[[], None]:
    """Removing one of a file's names moves its time of change, if the kernel's clock has ticked since."""

    def unlink() -> None:
        time.sleep(0.02)
        link.unlink()

    return unlink


def replace(path: Path, contents: bytes) -> None:
    draft = path.with_name(f"{path.name}#1")
    draft.write_bytes(contents)
    draft.rename(path)


def checkpointed(path: Path) -> Path:
    """Makes a Delta table with the payers 1 and 2, and a checkpoint between them. Returns its log."""
    write_deltalake(path, rows(1))
    DeltaTable(path).create_checkpoint()
    write_deltalake(path, rows(2), mode="append")
    return path / "_delta_log"


def commit(log: Path, version: int) -> Path:
    return log / f"{version:020}.json"


@pytest.mark.parametrize("ending", ["", "_delta_log"])
def test_a_commit_may_lose_the_name_of_its_draft(
    cluster: phantom.Cluster, tmp_path: Path, ending: str
) -> None:
    last = commit(checkpointed(tmp_path), 1)
    draft = last.with_name(f"{last.name}#1")
    os.link(last, draft)
    assert payers(cluster, tmp_path / ending, last, unlink_later(draft)) == [1, 2]


@pytest.mark.parametrize("name", ["_last_checkpoint", f"{0:020}.checkpoint.parquet"])
def test_a_checkpoint_may_be_written_again(cluster: phantom.Cluster, tmp_path: Path, name: str) -> None:
    file = checkpointed(tmp_path) / name
    contents = file.read_bytes()
    assert payers(cluster, tmp_path, file, lambda: replace(file, contents)) == [1, 2]


@pytest.mark.parametrize("way", ["in place", "linked"])
def test_a_data_file_may_be_unfinished_until_its_commit(
    cluster: phantom.Cluster, tmp_path: Path, way: str
) -> None:
    log = checkpointed(tmp_path)
    (data,) = set(DeltaTable(tmp_path).file_uris()) - set(DeltaTable(tmp_path, version=0).file_uris())
    contents = Path(data).read_bytes()
    uncommitted = commit(log, 1).rename(log / ".draft")
    if way == "linked":
        os.link(data, tmp_path / "draft")
    else:
        os.truncate(data, 4)

    def finish() -> None:
        if way == "linked":
            unlink_later(tmp_path / "draft")()
        else:
            Path(data).write_bytes(contents)
        uncommitted.rename(commit(log, 1))

    assert payers(cluster, tmp_path, log / "_last_checkpoint", finish) == [1, 2]


def test_a_committed_data_file_may_not_change(cluster: phantom.Cluster, tmp_path: Path) -> None:
    write_deltalake(tmp_path, rows(1))
    (data,) = tmp_path.glob("*.parquet")
    contents = data.read_bytes()
    with pytest.raises(phantom.InvalidInput, match=f"{data.name}: it changed during the load"):
        payers(cluster, tmp_path, data, lambda: replace(data, contents))


@pytest.fixture
def iceberg(tmp_path: Path) -> Table:
    """A table in `payments` that had the payer 1, and then 2 too. No load can find its catalogue."""
    (tmp_path / "elsewhere").mkdir()
    catalog = SqlCatalog(
        "lake", uri=f"sqlite:///{tmp_path}/elsewhere/catalog.db", warehouse=tmp_path.as_uri()
    )
    catalog.create_namespace("bank")
    table = catalog.create_table("bank.payments", rows(0).schema, (tmp_path / "payments").as_uri())
    table.append(rows(1))
    table.append(rows(2))
    return table


def name_of(location: str) -> str:
    return location.rsplit("/", 1)[1]


def test_a_version_hint_may_move_on(cluster: phantom.Cluster, tmp_path: Path, iceberg: Table) -> None:
    hint = tmp_path / "payments/metadata/version-hint.text"
    hint.write_text(name_of(iceberg.metadata_location))

    def append() -> None:
        iceberg.append(rows(3))
        replace(hint, name_of(iceberg.metadata_location).encode())

    assert payers(cluster, tmp_path / "payments", hint, append) == [1, 2, 3]


@pytest.mark.parametrize("pattern", ["metadata/00002-*.json", "metadata/*.avro", "data/*.parquet"])
def test_an_iceberg_file_may_be_unfinished_until_its_commit(
    cluster: phantom.Cluster, tmp_path: Path, iceberg: Table, pattern: str
) -> None:
    database = Path(shutil.copy(tmp_path / "elsewhere/catalog.db", tmp_path))
    unfinished = {path: path.read_bytes() for path in (tmp_path / "payments").glob(pattern)}
    assert unfinished
    for path in unfinished:
        os.truncate(path, 4)

    def finish() -> None:
        for path, contents in unfinished.items():
            path.write_bytes(contents)

    assert payers(cluster, tmp_path / "payments", database, finish) == [1, 2]
