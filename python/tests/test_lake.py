"""Delta and Iceberg tables give the rows that the libraries which wrote them read back."""

import datetime
import decimal
import json
import shutil
import struct
import uuid
import zlib
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg import manifest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.partitioning import PartitionSpec
from pyiceberg.table import Table
from pyiceberg.transforms import DayTransform
from pyiceberg.typedef import Record
from pyiceberg.types import DoubleType, FloatType, IntegerType, LongType, StringType, UUIDType
from pyroaring import BitMap64

import phantom

pytestmark = pytest.mark.filterwarnings("ignore:The pyarrow engine")

COUNTRIES = ["GB", "NULL", "a/b c%", None, "007"]


def accounts(ids: range) -> pa.Table:
    """Rows that serve as vertices, and as edges from `id` to `payee`."""
    start = datetime.datetime(2026, 3, 1)
    return pa.table(
        {
            "id": list(ids),
            "payee": [n + 1000 for n in ids],
            "country": [COUNTRIES[n % 5] for n in ids],
            "visits": pa.array([n * n if n % 3 else None for n in ids], pa.int32()),
            "balance": pa.array([decimal.Decimal(n) / 4 for n in ids], pa.decimal128(20, 2)),
            "seen": [start + datetime.timedelta(hours=5 * n) for n in ids],
        }
    )


def plain(value: Any) -> Any:
    return value.replace(tzinfo=None) if isinstance(value, datetime.datetime) else value


def load(cluster: phantom.Cluster, path: Path | str, **options: Any) -> phantom.Graph:
    return cluster.load(uuid.uuid4().hex, path, src="id", dst="payee", **options)


def payers(graph: phantom.Graph, columns: list[str]) -> list[dict[str, Any]]:
    rows = graph.degree().to_arrow(with_columns=columns).sort_by("id").to_pylist()
    return [{name: plain(row[name]) for name in ["id", *columns]} for row in rows if row["out_degree"]]


def check(cluster: phantom.Cluster, path: Path | str, expected: pa.Table) -> phantom.Graph:
    graph = load(cluster, path, vertices=path)
    assert list(graph.columns) == expected.column_names[1:]
    assert graph.vertices == 2 * len(expected)
    assert payers(graph, expected.column_names[1:]) == expected.sort_by("id").to_pylist()
    return graph


def commit(table: Path, *actions: dict[str, Any]) -> None:
    version = len(list(table.glob("_delta_log/*.json")))
    (table / f"_delta_log/{version:020}.json").write_text("\n".join(map(json.dumps, actions)))


def protocol(feature: str) -> dict[str, Any]:
    features = {side: [feature, "timestampNtz"] for side in ["readerFeatures", "writerFeatures"]}
    return {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}}


def first_action(table: Path, kind: str) -> Any:
    lines = (table / f"_delta_log/{0:020}.json").read_text().splitlines()
    return next(action[kind] for action in map(json.loads, lines) if kind in action)


def test_every_version_of_a_delta_table_has_its_own_rows(cluster: phantom.Cluster, tmp_path: Path) -> None:
    path = tmp_path / "my table"
    write_deltalake(path, accounts(range(20)), partition_by="country")
    wider = accounts(range(20, 30)).append_column("note", pa.array(["new"] * 10))
    write_deltalake(path, wider, mode="append", schema_mode="merge")
    DeltaTable(path).delete("id % 4 = 0")
    DeltaTable(path).create_checkpoint()
    DeltaTable(path).update(updates={"visits": "7"}, predicate="id < 9")
    DeltaTable(path).optimize.compact()
    for version in range(5):
        check(cluster, f"{path}@{version}", DeltaTable(path, version=version).to_pyarrow_table())
    graph = check(cluster, path, DeltaTable(path).to_pyarrow_table())
    assert graph.source and graph.source["versions"] == {str(path): 4}
    with pytest.raises(phantom.InvalidInput, match="Delta table cannot be read.*version 9"):
        load(cluster, f"{path}@9")
    with pytest.raises(phantom.InvalidInput, match="give the path of the table itself"):
        load(cluster, path / "country=GB")

    shutil.rmtree(path / "country=GB")
    assert payers(load(cluster, path, edge_where="country IS NULL"), []) == [
        {"id": n} for n in [3, 13, 18, 23]
    ]
    with pytest.raises(phantom.InvalidInput, match="country=GB"):
        load(cluster, path)


def test_a_deletion_vector_removes_rows_from_a_file_that_has_not_changed(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    write_deltalake(tmp_path, accounts(range(20)))
    before = check(cluster, tmp_path, accounts(range(20)))
    body = struct.pack("<I", 1681511377) + BitMap64([0, 1, 19]).serialize()
    vector = tmp_path / "vector.bin"
    vector.write_bytes(struct.pack(">bI", 1, len(body)) + body + struct.pack(">I", zlib.crc32(body)))
    place = {"storageType": "p", "pathOrInlineDv": vector.as_uri(), "offset": 1}
    added = first_action(tmp_path, "add")
    commit(
        tmp_path,
        protocol("deletionVectors"),
        {"remove": {"path": added["path"], "dataChange": True}},
        {"add": {**added, "deletionVector": {**place, "sizeInBytes": len(body), "cardinality": 3}}},
    )
    check(cluster, tmp_path, accounts(range(2, 19)))
    assert load(cluster, tmp_path, vertices=tmp_path, like=before).vertices == 34
    with pytest.raises(phantom.PhantomError):
        cluster.load(before.name, tmp_path, tmp_path, src="id", dst="payee")
    vector.write_bytes(vector.read_bytes()[:-6] + bytes(6))
    with pytest.raises(phantom.InvalidInput, match="deletion vector in it is damaged"):
        load(cluster, tmp_path)


def test_delta_columns_may_be_renamed_and_dropped(cluster: phantom.Cluster, tmp_path: Path) -> None:
    rows = accounts(range(9)).select(["id", "payee", "country", "visits"])
    write_deltalake(tmp_path, rows, partition_by="country")
    metadata = first_action(tmp_path, "metaData")
    schema = json.loads(metadata["schemaString"])
    names = {"id": "id", "payee": "payee", "land": "country", "visits": "col-new"}
    for number, (field, name) in enumerate(zip(schema["fields"], names, strict=True), 1):
        mapping = {"delta.columnMapping.id": number, "delta.columnMapping.physicalName": names[name]}
        field.update(name=name, metadata=mapping)
    settings = {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "4"}
    metadata.update(schemaString=json.dumps(schema), configuration=settings, partitionColumns=["land"])
    commit(tmp_path, protocol("columnMapping"), {"metaData": metadata})
    check(cluster, tmp_path, rows.rename_columns(list(names)).set_column(3, "visits", pa.nulls(9)))


def test_a_delta_feature_that_is_not_understood_is_refused(cluster: phantom.Cluster, tmp_path: Path) -> None:
    write_deltalake(tmp_path, accounts(range(5)))
    commit(tmp_path, protocol("rowsInReverse"))
    with pytest.raises(phantom.InvalidInput, match="rowsInReverse"):
        load(cluster, tmp_path)
    check(cluster, f"{tmp_path}@0", accounts(range(5)))


def iceberg_table(folder: Path, **properties: str) -> tuple[Table, Path]:
    catalog = SqlCatalog("lake", uri=f"sqlite:///{folder}/catalog.db", warehouse=folder.as_uri())
    catalog.create_namespace("bank")
    table = catalog.create_table("bank.accounts", accounts(range(5)).schema, properties=properties)
    return table, Path(table.location().removeprefix("file://"))


def iceberg_table_of_one_file(folder: Path, rows: int) -> tuple[Table, Path, Path]:
    """A table of so many accounts, its folder, and its file."""
    table, path = iceberg_table(folder)
    table.append(accounts(range(rows)))
    (data,) = path.glob("data/*.parquet")
    return table, path, data


@pytest.mark.parametrize("format_version", ["1", "2"])
def test_every_snapshot_of_an_iceberg_table_has_its_own_rows(
    cluster: phantom.Cluster, tmp_path: Path, format_version: str
) -> None:
    table, path = iceberg_table(tmp_path, **{"format-version": format_version})
    assert load(cluster, path).vertices == 0
    table.append(accounts(range(20)))
    with table.update_spec() as spec:
        spec.add_identity("country")
    table.append(accounts(range(20, 30)))
    table.delete("id >= 5 AND id < 22")
    with table.update_schema() as schema:
        schema.rename_column("seen", "last_seen")
        schema.update_column("visits", LongType())
        schema.delete_column("balance")
    with table.update_schema() as schema:
        schema.add_column("balance", StringType())
    for snapshot in table.snapshots():
        check(
            cluster, f"{path}@{snapshot.snapshot_id}", table.scan(snapshot_id=snapshot.snapshot_id).to_arrow()
        )
    current = table.scan().to_arrow()
    check(cluster, path, current)

    moved = path.rename(tmp_path / "moved")
    check(cluster, moved, current)
    latest = moved / "metadata" / Path(table.metadata_location).name
    (tmp_path / "catalog.db").unlink()
    with pytest.raises(phantom.InvalidInput, match="only its catalogue knows"):
        load(cluster, moved)
    check(cluster, latest, current)


def test_iceberg_files_of_other_days_are_not_opened(cluster: phantom.Cluster, tmp_path: Path) -> None:
    table, path = iceberg_table(tmp_path)
    pq.write_table(accounts(range(20, 22)), tmp_path / "adopted.parquet")
    table.add_files([str(tmp_path / "adopted.parquet")])
    with table.update_spec() as spec:
        spec.add_field("seen", DayTransform(), "day")
    table.append(accounts(range(20)))
    with table.update_schema() as schema:
        schema.rename_column("visits", "calls")
    check(cluster, path, table.scan().to_arrow())
    shutil.rmtree(path / "data/day=2026-03-01")
    graph = load(cluster, path, edge_where="seen >= '2026-03-02 03:00'")
    assert payers(graph, []) == [{"id": n} for n in range(6, 22)]


class DeletesWriter(manifest.ManifestWriterV2):
    """pyiceberg reads files of deletes, but writes none."""

    def content(self) -> manifest.ManifestContent:
        return manifest.ManifestContent.DELETES

    @property
    def _meta(self) -> dict[str, str]:
        return {**super()._meta, "content": "deletes"}


def add_deletes(table: Table, folder: Path, rows: pa.Table, *partition: object) -> None:
    """Adds a file of deletes to the current snapshot: by position, or else by the columns of `rows`."""
    path = folder / f"data/{uuid.uuid4()}.parquet"
    content = manifest.DataFileContent.POSITION_DELETES
    ids = None
    if "pos" not in rows.column_names:
        content = manifest.DataFileContent.EQUALITY_DELETES
        key = table.schema().select(*rows.column_names)
        ids = [field.field_id for field in key.fields]
        rows = rows.cast(key.as_arrow())
    pq.write_table(rows, path)
    file = manifest.DataFile.from_args(
        content=content,
        file_path=path.as_uri(),
        file_format=manifest.FileFormat.PARQUET,
        partition=Record(*partition),
        equality_ids=ids,
        record_count=len(rows),
        file_size_in_bytes=path.stat().st_size,
    )
    add_manifest(table, DeletesWriter, table.spec() if partition else table.specs()[0], [file])


def add_manifest(
    table: Table, kind: type[DeletesWriter], spec: PartitionSpec, files: list[manifest.DataFile]
) -> None:
    snapshot = table.current_snapshot()
    assert snapshot
    output = table.io.new_output(f"{table.location()}/metadata/{uuid.uuid4()}-m0.avro")
    with kind(spec, table.schema(), output, snapshot.snapshot_id, "null") as writer:
        for file in files:
            writer.add(
                manifest.ManifestEntry.from_args(status=manifest.ManifestEntryStatus.ADDED, data_file=file)
            )
    listed = [
        *manifest.read_manifest_list(table.io.new_input(snapshot.manifest_list)),
        writer.to_manifest_file(),
    ]
    output = table.io.new_output(snapshot.manifest_list)
    with manifest.write_manifest_list(
        2, output, snapshot.snapshot_id, None, snapshot.sequence_number, "null"
    ) as out:
        out.add_manifests(listed)


def test_iceberg_deletes_by_position_are_applied(cluster: phantom.Cluster, tmp_path: Path) -> None:
    table, path, data = iceberg_table_of_one_file(tmp_path, 20)
    positions = pa.table({"file_path": [data.as_uri(), data.as_uri(), "file:///other"], "pos": [0, 19, 5]})
    add_deletes(table, path, positions)
    check(cluster, path, accounts(range(1, 19)))


def test_iceberg_deletes_by_equality_remove_only_earlier_rows_of_their_partition(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    table, path = iceberg_table(tmp_path)
    table.append(accounts(range(10)))
    before = load(cluster, path)
    with table.update_spec() as spec:
        spec.add_identity("country")
    table.append(accounts(range(10, 20)))
    table.append(accounts(range(19, 22)))
    add_deletes(table, path, pa.table({"id": [1, 11, 19, 20]}))
    add_deletes(table, path, pa.table({"id": [5, 10, 12]}), "GB")
    add_deletes(table, path, pa.table({"country": [None, "007"], "visits": [None, 16]}))
    with table.update_schema() as schema:
        schema.update_column("visits", LongType()).rename_column("country", "land")
    left = accounts(range(22)).filter([n not in [1, 3, 4, 10, 11, 18] for n in range(22)])
    check(cluster, path, left.rename_columns({"country": "land"}))
    assert load(cluster, path, like=before).edges == len(left)
    assert load(cluster, path, string_ids=True, edge_columns=["visits"]).rows == len(left)
    with table.update_schema() as schema:
        schema.delete_column("visits")
    with pytest.raises(phantom.InvalidInput, match="equality deletes by a column that has been dropped"):
        load(cluster, path)


def test_more_equality_deletes_than_fit_in_memory_are_applied_to_every_split(tmp_path: Path) -> None:
    table, path = iceberg_table(tmp_path, **{"write.parquet.row-group-limit": "500000"})
    ids = np.arange(4_000_000)
    table.append(pa.table({"id": ids, "payee": ids + 1}))
    with table.update_schema() as schema:
        schema.add_column("closed", LongType())
    table.append(accounts(range(1)))
    add_deletes(table, path, pa.table({"id": ids[ids % 100_000 != 7]}))
    with phantom.local(nodes=2, threads=1, memory="128MiB") as cluster:
        assert payers(load(cluster, path), []) == [{"id": n} for n in [0, *range(7, len(ids), 100_000)]]
        add_deletes(table, path, pa.table({"closed": [None]}))
        assert payers(load(cluster, path), []) == [{"id": 0}]


@pytest.mark.parametrize("format_version", ["1", "2"])
@pytest.mark.parametrize("column", ["home country", "1st-land", "länd"])
def test_an_iceberg_partition_may_have_a_name_that_avro_forbids(
    cluster: phantom.Cluster, tmp_path: Path, column: str, format_version: str
) -> None:
    table, path = iceberg_table(tmp_path, **{"format-version": format_version})
    with table.update_schema() as schema:
        schema.rename_column("country", column)
    with table.update_spec() as spec:
        spec.add_identity(column)
    table.append(accounts(range(10)).rename_columns({"country": column}))
    graph = load(cluster, path, edge_where=f"\"{column}\" = 'GB'", allow_empty=True)
    assert payers(graph, []) == [{"id": 0}, {"id": 5}]


PARTITIONS = {
    "value = 0.1": pa.array([0.1, 1e20, None], pa.float32()),
    "value < -0.3": pa.array(
        [decimal.Decimal("-1.50"), decimal.Decimal("-0.25"), None], pa.decimal128(12, 2)
    ),
    "value < '1970-01-01'": pa.array([-999_995, 0, None], pa.timestamp("us", "UTC")),
    "value > '2026-03-01'": pa.array([datetime.date.max, datetime.date.min, None]),
    "value = '%41 a=b'": pa.array(["%41 a=b", "NULL", None]),
    "NOT value": pa.array([False, True, None]),
}


@pytest.mark.parametrize("first_only", PARTITIONS)
def test_partitions_of_any_type_give_their_values_and_rule_out_no_other(
    cluster: phantom.Cluster, tmp_path: Path, first_only: str
) -> None:
    rows = accounts(range(3)).append_column("value", PARTITIONS[first_only])
    write_deltalake(tmp_path / "delta", rows, partition_by="value")
    table, path = iceberg_table(tmp_path)
    with table.update_schema() as schema:
        schema.union_by_name(rows.schema)
    with table.update_spec() as spec:
        spec.add_identity("value")
    table.append(rows)
    for folder in [tmp_path / "delta", path]:
        values = [row["value"] for row in payers(load(cluster, folder, vertices=folder), ["value"])]
        assert values == [*map(plain, rows["value"].to_pylist())]
        assert payers(load(cluster, folder, edge_where=first_only), []) == [{"id": 0}]


def test_an_iceberg_partition_may_be_of_uuids_and_its_column_may_be_dropped(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    table, path = iceberg_table(tmp_path, **{"format-version": "1"})
    table.update_schema().add_column("bank", UUIDType()).commit()
    table.update_spec().add_identity("bank").commit()
    bank = uuid.UUID("20000000-0000-0001-ffff-ffffffffffff")
    # pyiceberg cannot divide rows by a UUID itself.
    pq.write_table(accounts(range(3)), path / "rows.parquet")
    file = manifest.DataFile.from_args(
        content=manifest.DataFileContent.DATA,
        file_path=f"{table.location()}/rows.parquet",
        file_format=manifest.FileFormat.PARQUET,
        partition=Record(bank.bytes),
        record_count=3,
        file_size_in_bytes=(path / "rows.parquet").stat().st_size,
    )
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(file)
    assert load(cluster, path, edge_where=f"bank = '{bank}'").edges == 3
    table.update_spec().remove_field("bank").commit()
    table.update_schema().delete_column("bank").commit()
    check(cluster, path, accounts(range(3)))


def test_older_iceberg_files_have_the_default_of_an_added_column(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    table, _ = iceberg_table(tmp_path)
    table.append(accounts(range(3)))
    with table.update_schema() as schema:
        schema.add_column("tier", LongType(), default_value=7)
    table.append(accounts(range(3, 5)).append_column("tier", pa.array([1, None])))
    assert table.metadata_location.startswith("file://")
    check(cluster, table.metadata_location, table.scan().to_arrow())


def test_a_manifest_that_was_cut_between_two_blocks_is_refused(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    table, path = iceberg_table(tmp_path)
    with table.update_spec() as spec:
        spec.add_identity("country")
    table.append(accounts(range(10)))
    (file,) = path.glob("metadata/*-m0.avro")
    whole = file.read_bytes()
    file.write_bytes(whole[: whole.rindex(whole[-16:], 0, -16) + 16])
    with pytest.raises(phantom.InvalidInput, match="cut short"):
        load(cluster, path)


def test_a_list_of_manifests_that_has_only_its_header_is_refused(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    table, path = iceberg_table(tmp_path)
    table.append(accounts(range(10)))
    (file,) = path.glob("metadata/snap-*.avro")
    whole = file.read_bytes()
    file.write_bytes(whole[: whole.index(whole[-16:]) + 16])
    with pytest.raises(phantom.InvalidInput, match="cut short"):
        load(cluster, path)


@pytest.mark.parametrize("emptied", [1, 2])
def test_a_delta_commit_of_no_bytes_is_refused(
    cluster: phantom.Cluster, tmp_path: Path, emptied: int
) -> None:
    write_deltalake(tmp_path, accounts(range(10)))
    DeltaTable(tmp_path).delete("id < 5")
    write_deltalake(tmp_path, accounts(range(10, 12)), mode="append")
    (tmp_path / f"_delta_log/{emptied:020}.json").write_bytes(b"")
    with pytest.raises(phantom.InvalidInput, match=f"{emptied}.json has no bytes"):
        load(cluster, tmp_path)


def test_a_page_that_fails_its_checksum_fails_the_load(cluster: phantom.Cluster, tmp_path: Path) -> None:
    path = tmp_path / "accounts.parquet"
    pq.write_table(
        accounts(range(9)), path, compression="none", use_dictionary=False, write_page_checksum=True
    )
    path.write_bytes(path.read_bytes().replace(b"a/b c%", b"a/b d%"))
    with pytest.raises(phantom.InvalidInput, match="`country` fails its checksum"):
        load(cluster, path, vertices=path)


@pytest.mark.parametrize("types", [(IntegerType(), LongType()), (FloatType(), DoubleType())], ids=str)
def test_deletes_reach_the_files_from_before_a_partition_was_widened(
    cluster: phantom.Cluster, tmp_path: Path, types: tuple[Any, Any]
) -> None:
    table, path = iceberg_table(tmp_path)
    table.update_schema().add_column("bank", types[0]).commit()
    table.update_spec().add_identity("bank").commit()
    bank = pa.array([7] * 4, table.schema().as_arrow().field("bank").type)
    table.append(accounts(range(4)).append_column("bank", bank))
    (task,) = table.scan().plan_files()
    table.update_schema().update_column("bank", types[1]).commit()
    add_deletes(table, path, pa.table({"file_path": [task.file.file_path], "pos": [0]}), 7)
    assert payers(load(cluster, path), []) == [{"id": n} for n in [1, 2, 3]]
    table.append(accounts(range(4, 5)).append_column("bank", bank[:1]))
    add_deletes(table, path, pa.table({"id": [2]}), 7)
    assert {"id": 2} not in payers(load(cluster, path), [])


def test_a_file_of_positions_is_paired_only_with_the_files_that_it_names(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    table, path, first = iceberg_table_of_one_file(tmp_path, 5)
    table.append(accounts(range(5, 10)))
    before = load(cluster, path)
    add_deletes(table, path, pa.table({"file_path": [first.as_uri()], "pos": [0]}))
    after = load(cluster, path, like=before)
    assert after.edges == 9
    assert after.reused and after.reused["input_bytes"] > 0
