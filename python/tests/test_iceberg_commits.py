"""Whatever Iceberg's writers leave behind, a load gives the committed rows or says what to give."""

import contextlib
import shutil
import sqlite3
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.table import Table

import phantom

NAME = "bank.payments"


def rows(*payers: int) -> pa.Table:
    return pa.table({"src": payers, "dst": [1000] * len(payers)})


class Lake:
    """A table with the payer 1. Its catalogue lies beside the warehouse, or where no load can find it."""

    def __init__(self, cluster: phantom.Cluster, folder: Path, is_catalogue_near: bool) -> None:
        self.cluster = cluster
        self.is_catalogue_near = is_catalogue_near
        self.database = folder / ("catalog.db" if is_catalogue_near else "elsewhere/catalog.db")
        self.database.parent.mkdir(exist_ok=True)
        self.warehouse = folder / "warehouse"
        self.catalog = self.connect()
        self.catalog.create_namespace("bank")
        self.catalog.create_table(NAME, rows(0).schema).append(rows(1))
        self.path = Path(self.table().location().removeprefix("file://"))

    def connect(self) -> SqlCatalog:
        return SqlCatalog("lake", uri=f"sqlite:///{self.database}", warehouse=self.warehouse.as_uri())

    def table(self) -> Table:
        return self.catalog.load_table(NAME)

    def current(self) -> Path:
        return Path(self.table().metadata_location.removeprefix("file://"))

    def interrupted(self, interruption: Callable[[], object]) -> Table:
        """The table, for a writer that is interrupted once between writing its metadata and committing it."""
        catalog: Any = self.connect()
        write = catalog._write_metadata

        def write_and_pause(**arguments: Any) -> None:
            write(**arguments)
            catalog._write_metadata = write
            interruption()

        catalog._write_metadata = write_and_pause
        return catalog.load_table(NAME)

    @contextlib.contextmanager
    def failing(self, error: type[Exception] = ConnectionError) -> Iterator[Table]:
        def fail() -> None:
            raise error

        with pytest.raises(error):
            yield self.interrupted(fail)

    def forbid_retries(self) -> None:
        self.table().transaction().set_properties({"commit.retry.num-retries": "0"}).commit_transaction()

    def payers(self, path: object) -> list[int]:
        degrees = self.cluster.load(uuid.uuid4().hex, path).degree().to_arrow().to_pylist()
        return sorted(row["id"] for row in degrees if row["out_degree"])

    def check_loads(self, *payers: int) -> None:
        """The folder gives the committed rows if its catalogue can confirm them, and is otherwise refused."""
        assert sorted(self.table().scan().to_arrow()["src"].to_pylist()) == [*payers]
        if self.is_catalogue_near:
            assert self.payers(self.path) == [*payers]
        else:
            self.check_refused("nothing here shows", *payers)

    def check_refused(self, cause: str, *payers: int) -> str:
        """The error says how to find the right file, which then loads."""
        with pytest.raises(phantom.InvalidInput, match=f"{cause}.*metadata_location") as refusal:
            self.payers(self.path)
        assert self.payers(self.current()) == [*payers]
        return str(refusal.value)


@pytest.fixture(params=[True, False], ids=["catalogue", "folder-alone"])
def lake(request: pytest.FixtureRequest, cluster: phantom.Cluster, tmp_path: Path) -> Lake:
    return Lake(cluster, tmp_path, request.param)


@pytest.fixture
def near(cluster: phantom.Cluster, tmp_path: Path) -> Lake:
    return Lake(cluster, tmp_path, True)


@pytest.mark.parametrize("journal", ["delete", "wal"])
def test_the_rows_of_a_writer_that_died_before_its_commit_are_not_loaded(near: Lake, journal: str) -> None:
    with contextlib.closing(sqlite3.connect(near.database)) as database:
        database.execute(f"PRAGMA journal_mode = {journal}")
    near.table().append(rows(2))
    with near.failing() as table:
        table.append(rows(666))
    near.check_refused("a writer failed", 1, 2)
    assert near.payers(f"{near.path}@{near.table().snapshots()[0].snapshot_id}") == [1]
    near.table().append(rows(3))
    near.check_loads(1, 2, 3)


def test_a_table_of_pyiceberg_is_read_as_any_catalogue_has_committed_it(lake: Lake) -> None:
    with lake.failing() as table:
        table.append(rows(666))
    assert lake.payers(lake.table()) == [1]


def test_a_writer_that_hangs_with_the_catalogue_locked_has_not_committed(near: Lake) -> None:
    with near.failing() as table:
        table.append(rows(666))
    with contextlib.closing(sqlite3.connect(near.database)) as database:
        database.execute("BEGIN EXCLUSIVE")
        with pytest.raises(phantom.InvalidInput, match="has yet to commit"):
            near.payers(near.path)


def test_an_old_copy_of_the_catalogue_never_gives_an_old_table(lake: Lake) -> None:
    shutil.copy(lake.database, lake.warehouse / "backup.db")
    lake.table().append(rows(2))
    assert "backup.db" in lake.check_refused("only its catalogue knows", 1, 2)


def test_other_databases_are_passed_over(lake: Lake) -> None:
    (lake.warehouse / "Thumbs.db").write_text("no database")
    endless = (
        "WITH RECURSIVE n(metadata_location) AS (SELECT NULL UNION ALL SELECT NULL FROM n) SELECT * FROM n"
    )
    with contextlib.closing(sqlite3.connect(lake.warehouse / "views.db")) as database:
        database.execute(f"CREATE VIEW iceberg_tables AS {endless}")
    lake.check_loads(1)


@pytest.mark.parametrize("letters", [5, 42, None], ids=["number", "stem", "name"])
def test_a_version_hint_shows_what_was_committed(
    cluster: phantom.Cluster, tmp_path: Path, letters: int | None
) -> None:
    lake = Lake(cluster, tmp_path, False)
    (lake.path / "metadata/version-hint.text").write_text(lake.current().name[:letters] + "\n")
    assert lake.payers(lake.path) == [1]
    with lake.failing() as table:
        table.append(rows(666))
    lake.check_refused("a writer failed", 1)


def test_a_table_without_a_catalogue_commits_by_renaming(cluster: phantom.Cluster, tmp_path: Path) -> None:
    lake = Lake(cluster, tmp_path, False)
    for payer in [2, 666]:
        lake.table().append(rows(payer))
    names = ["v1", "v2", "v3", "12345678-0000-4000-8000-000000000000"]
    for file, name in zip(sorted(lake.path.glob("metadata/*.json")), names, strict=True):
        file.rename(file.with_name(f"{name}.metadata.json"))
    (lake.path / "metadata/version-hint.text").write_text("2")
    assert lake.payers(lake.path) == [1, 2]


def test_a_commit_that_was_rejected_is_not_taken_for_a_damaged_table(lake: Lake) -> None:
    lake.forbid_retries()
    with lake.failing(CommitFailedException) as table:
        table.append(rows(666))
    lake.check_loads(1)
    lake.table().append(rows(2))
    lake.check_loads(1, 2)


def test_half_a_file_of_metadata_was_never_committed(lake: Lake) -> None:
    (lake.path / f"metadata/00002-{uuid.uuid4()}.metadata.json").write_text(lake.current().read_text()[:99])
    lake.check_loads(1)
    lake.table().append(rows(2))
    lake.check_loads(1, 2)


def test_a_dead_writers_rival_is_known_at_the_latest_when_it_is_built_on(lake: Lake) -> None:
    with lake.failing() as table:
        table.append(rows(666))
    lake.table().append(rows(2))
    lake.check_loads(1, 2)
    lake.table().append(rows(3))
    lake.check_loads(1, 2, 3)


def test_the_loser_of_a_race_counts_only_if_it_tries_again(lake: Lake) -> None:
    lake.interrupted(lambda: lake.table().append(rows(2))).append(rows(3))
    lake.check_loads(1, 2, 3)
    lake.forbid_retries()
    with pytest.raises(CommitFailedException):
        lake.interrupted(lambda: lake.table().append(rows(4))).append(rows(666))
    lake.check_loads(1, 2, 3, 4)


def test_branches_staged_snapshots_and_what_was_rolled_back_are_not_current(lake: Lake) -> None:
    first = lake.table().snapshots()[0].snapshot_id
    lake.table().append(rows(666))
    lake.table().manage_snapshots().rollback_to_snapshot(first).commit()
    lake.table().manage_snapshots().create_branch(first, "audit").commit()
    lake.table().append(rows(667), branch="audit")
    lake.table().append(rows(668), branch=None)
    lake.check_loads(1)


def test_creating_a_table_that_exists_changes_nothing(lake: Lake) -> None:
    table = lake.catalog.create_table_if_not_exists(NAME, rows(0).schema)
    lake.check_loads(1)
    table.append(rows(2))
    lake.check_loads(1, 2)


@pytest.mark.parametrize("forgets", ["true", "false"])
def test_a_dropped_table_is_not_taken_for_the_one_that_replaced_it(lake: Lake, forgets: str) -> None:
    short_log = {
        "write.metadata.previous-versions-max": "1",
        "write.metadata.delete-after-commit.enabled": forgets,
    }
    lake.catalog.purge_table(NAME)
    lake.catalog.create_table(NAME, rows(0).schema, properties=short_log)
    for payer in range(661, 667):
        lake.table().append(rows(payer))
    lake.check_loads(*range(661, 667))
    lake.catalog.drop_table(NAME)
    lake.catalog.create_table(NAME, rows(0).schema).append(rows(2))
    lake.check_loads(2)


def test_a_catalogue_that_was_set_back_leaves_higher_numbers_behind(lake: Lake) -> None:
    earlier = lake.table().metadata_location
    for payer in [666, 667]:
        lake.table().append(rows(payer))
    lake.catalog.drop_table(NAME)
    lake.catalog.register_table(NAME, earlier).append(rows(2))
    lake.check_loads(1, 2)


def test_a_dead_writers_file_is_neither_loaded_nor_suggested(lake: Lake) -> None:
    with lake.failing() as table:
        table.overwrite(rows(666))
    uncommitted = max(lake.path.glob("metadata/*.metadata.json"))
    assert uncommitted.name not in lake.check_refused("only its catalogue knows", 1)


def test_the_hint_of_a_table_that_a_catalogue_took_over_confirms_nothing(lake: Lake) -> None:
    for number, file in enumerate(sorted(lake.path.glob("metadata/*.json")), 1):
        shutil.copy(file, file.with_name(f"v{number}.metadata.json"))
    lake.catalog.drop_table(NAME)
    for file in lake.path.glob("metadata/0*.json"):
        file.unlink()
    (lake.path / "metadata/version-hint.text").write_text("2")
    lake.catalog.register_table(NAME, (lake.path / "metadata/v2.metadata.json").as_uri())
    for payer in [2, 3]:
        lake.table().append(rows(payer))
    if lake.is_catalogue_near:
        lake.check_loads(1, 2, 3)
    else:
        lake.check_refused("only its catalogue knows", 1, 2, 3)
    with lake.failing() as table:
        table.append(rows(666))
    lake.check_refused("only its catalogue knows", 1, 2, 3)
