"""Tables that were adopted, migrated or upgraded give their own rows, or say what is in doubt."""

import json
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from deltalake.transaction import AddAction
from pyiceberg import manifest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.typedef import Record

import phantom


def rows(*payers: int, **columns: object) -> pa.Table:
    return pa.table({"src": payers, "dst": [1000] * len(payers), **columns})


def payers(cluster: phantom.Cluster, path: Path | str, edge_where: str | None = None) -> list[object]:
    degrees = cluster.load(uuid.uuid4().hex, path, edge_where=edge_where).degree().to_arrow().to_pylist()
    return sorted(row["id"] for row in degrees if row["out_degree"])


@pytest.fixture
def catalog(tmp_path: Path) -> SqlCatalog:
    catalog = SqlCatalog("lake", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=tmp_path.as_uri())
    catalog.create_namespace("bank")
    return catalog


def test_a_delta_file_may_spell_a_column_in_other_capitals(cluster: phantom.Cluster, tmp_path: Path) -> None:
    def adopt(adopted: pa.Table) -> None:
        path = tmp_path / f"{uuid.uuid4()}.parquet"
        pq.write_table(adopted, path)
        table = DeltaTable(tmp_path)
        added = AddAction(path.name, path.stat().st_size, {}, 0, True, '{"numRecords": 1}')
        table.create_write_transaction([added], "append", table.schema())

    write_deltalake(tmp_path, rows(1, amount=[700]))
    adopt(rows(2, Amount=[500]))
    adopt(rows(3, Amount=[500], amount=[5]))
    assert payers(cluster, tmp_path, "amount >= 100") == [1, 2]
    adopt(rows(4, Amount=[500], AMOUNT=[5]))
    with pytest.raises(phantom.InvalidInput, match="may be the table's `amount`"):
        payers(cluster, tmp_path, "amount >= 100")


def test_a_folder_with_two_logs_loads_only_while_they_agree(
    cluster: phantom.Cluster, tmp_path: Path, catalog: SqlCatalog
) -> None:
    path = tmp_path / "payments"
    write_deltalake(path, rows(1, 2))
    table = catalog.create_table("bank.payments", rows(0).schema, path.as_uri())
    table.add_files([file.as_uri() for file in path.glob("*.parquet")])
    assert payers(cluster, path) == [1, 2]
    table.overwrite(rows(3))
    with pytest.raises(phantom.InvalidInput, match="two logs disagree.*/_delta_log.*metadata.json"):
        payers(cluster, path)
    assert payers(cluster, path / "_delta_log") == payers(cluster, f"{path}@0") == [1, 2]
    assert payers(cluster, table.metadata_location) == [3]
    assert payers(cluster, f"{path}@{table.metadata.current_snapshot_id}") == [3]


def test_a_log_that_cannot_be_read_is_not_hidden_by_another(cluster: phantom.Cluster, tmp_path: Path) -> None:
    write_deltalake(tmp_path, rows(1))
    (tmp_path / ".hoodie").mkdir()
    with pytest.raises(phantom.InvalidInput, match="also a Hudi table"):
        payers(cluster, tmp_path)
    assert payers(cluster, tmp_path / "_delta_log") == [1]


def test_dots_after_a_link_lead_where_the_file_system_says(cluster: phantom.Cluster, tmp_path: Path) -> None:
    (tmp_path / "staging/jobs").mkdir(parents=True)
    (tmp_path / "current").symlink_to("staging/jobs")
    write_deltalake(tmp_path / "staging/payments", rows(1))
    write_deltalake(tmp_path / "payments", rows(2))
    assert payers(cluster, f"{tmp_path}/current/../payments") == [1]


def test_a_spec_reads_one_version_of_a_table_that_it_names_twice(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    def commit(*numbers: int) -> None:
        for number in numbers:
            write_deltalake(tmp_path / "payments", rows(number), mode="overwrite")

    commit(0)
    spec = tmp_path / "graph.toml"
    spec.write_text('[[edges]]\npath = "payments"\n' * 10)
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(commit, *range(1, 60))
        while not writer.done():
            assert cluster.load(uuid.uuid4().hex, spec=spec).vertices == 2
        writer.result()


def test_a_partition_goes_before_an_adopted_files_own_column(
    cluster: phantom.Cluster, tmp_path: Path, catalog: SqlCatalog
) -> None:
    table = catalog.create_table("bank.payments", rows(0, day=[0]).schema)
    table.update_spec().add_identity("day").commit()
    path = tmp_path / "old.parquet"
    pq.write_table(rows(1, day=[99]), path)
    file = manifest.DataFile.from_args(
        content=manifest.DataFileContent.DATA,
        file_path=path.as_uri(),
        file_format=manifest.FileFormat.PARQUET,
        partition=Record(7),
        record_count=1,
        file_size_in_bytes=path.stat().st_size,
    )
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(file)
    table.append(rows(2, day=[7]))
    assert payers(cluster, table.metadata_location, "day = 7") == [1, 2]


def test_two_columns_of_an_adopted_file_are_not_taken_for_one(
    cluster: phantom.Cluster, tmp_path: Path, catalog: SqlCatalog
) -> None:
    adopted = rows(1, amount=[16000], amount_eur=[100])
    table = catalog.create_table("bank.payments", adopted.schema)
    pq.write_table(adopted, tmp_path / "old.parquet")
    table.add_files([str(tmp_path / "old.parquet")])
    table.update_schema().delete_column("amount").commit()
    table.update_schema().rename_column("amount_eur", "amount").commit()
    with pytest.raises(phantom.InvalidInput, match="two of its columns may be the table's `amount`"):
        payers(cluster, table.metadata_location, "amount > 0")


def test_a_table_that_is_named_in_two_ways_is_read_once(
    cluster: phantom.Cluster, tmp_path: Path, catalog: SqlCatalog
) -> None:
    table = catalog.create_table("bank.payments", rows(0).schema)
    table.append(rows(1))
    paths = [path.removeprefix("file://") for path in [table.location(), table.metadata_location]]
    (tmp_path / "graph.toml").write_text(f"[[edges]]\npath = {json.dumps(paths)}")
    assert cluster.load(uuid.uuid4().hex, spec=tmp_path / "graph.toml").repeated_edges == 0
    table.update_schema().rename_column("src", "dst").rename_column("dst", "src").commit()
    with pytest.raises(phantom.InvalidInput, match="named at two versions"):
        cluster.load(uuid.uuid4().hex, spec=tmp_path / "graph.toml")


def test_an_upgraded_table_keeps_snapshots_of_the_first_format(
    cluster: phantom.Cluster, catalog: SqlCatalog
) -> None:
    table = catalog.create_table("bank.payments", rows(0).schema, properties={"format-version": "1"})
    table.append(rows(1))
    path = Path(table.metadata_location.removeprefix("file://"))
    metadata = json.loads(path.read_text())
    metadata["snapshots"][0].pop("sequence-number", None)
    metadata.update({"format-version": 3, "last-sequence-number": 0, "next-row-id": 0})
    path.write_text(json.dumps(metadata))
    assert payers(cluster, path) == [1]


def test_metadata_may_be_kept_apart(cluster: phantom.Cluster, tmp_path: Path, catalog: SqlCatalog) -> None:
    apart = {"write.metadata.path": (tmp_path / "fast/metadata").as_uri()}
    table = catalog.create_table("bank.payments", rows(0).schema, properties=apart)
    table.append(rows(1))
    assert payers(cluster, table.metadata_location) == [1]


def test_the_tables_type_makes_bare_bytes_uuids(
    cluster: phantom.Cluster, tmp_path: Path, catalog: SqlCatalog
) -> None:
    ids = [b"sixteen letters!", b"\xff" * 16]
    table = catalog.create_table("bank.payments", pa.schema([("src", pa.uuid()), ("dst", pa.uuid())]))
    bare = pa.array(ids, pa.binary(16))
    pq.write_table(pa.table({"src": bare, "dst": bare[::-1]}), tmp_path / "bare.parquet")
    table.add_files([str(tmp_path / "bare.parquet")])
    assert payers(cluster, table.metadata_location) == [str(uuid.UUID(bytes=it)) for it in ids]


def test_a_partition_may_give_the_ids(cluster: phantom.Cluster, tmp_path: Path) -> None:
    write_deltalake(tmp_path, rows(1, 2), partition_by="src")
    assert payers(cluster, tmp_path) == [1, 2]
    write_deltalake(tmp_path, pa.table({"src": pa.nulls(1, pa.int64()), "dst": [5]}), mode="append")
    with pytest.raises(phantom.InvalidInput, match="`src` is missing"):
        payers(cluster, tmp_path)


def test_folders_decide_a_column_that_only_some_files_have(cluster: phantom.Cluster, tmp_path: Path) -> None:
    for day, table in {1: rows(1, day=[2]), 2: rows(2)}.items():
        (tmp_path / f"day={day}").mkdir()
        pq.write_table(table, tmp_path / f"day={day}/a.parquet")
    assert payers(cluster, tmp_path, "day = 2") == [2]
    for reaching_both in ["day = 1", "day <= 2"]:
        with pytest.raises(phantom.InvalidInput, match="`day` disagrees with its folder"):
            payers(cluster, tmp_path, reaching_both)
    pq.write_table(rows(1, day=[1]), tmp_path / "day=1/a.parquet")
    assert payers(cluster, tmp_path, "day = 1") == [1]
