"""Rare types of Delta, Iceberg and Parquet have the values that Spark reads, or the load says why not."""

import datetime
import decimal
import json
import os
import uuid
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.types import BinaryType, DecimalType, StringType
from test_lake import (
    accounts,
    add_deletes,
    check,
    commit,
    iceberg_table,
    iceberg_table_of_one_file,
    load,
    payers,
)

import phantom

BY_SPARK = {"org.apache.spark.version": "3.5.1"}


def delta_table(path: Path, *fields: dict[str, Any]) -> None:
    """Begins a table as Spark does. Of its further `fields`, `p` is that of its partitions."""
    ids = [{"name": name, "type": "long"} for name in ["id", "payee"]]
    columns = [{"nullable": True, "metadata": {}, **field} for field in [*ids, *fields]]
    metadata = {
        "id": str(uuid.uuid4()),
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps({"type": "struct", "fields": columns}),
        "partitionColumns": ["p"],
        "configuration": {},
    }
    features = {side: ["timestampNtz"] for side in ["readerFeatures", "writerFeatures"]}
    (path / "_delta_log").mkdir()
    commit(
        path, {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}}, {"metaData": metadata}
    )


def append(path: Path, payer: int, partition: str, **columns: object) -> None:
    file = path / f"{payer}.parquet"
    pq.write_table(pa.table({"id": [payer], "payee": [0], **columns}, metadata=BY_SPARK), file)
    place = {"path": file.name, "size": file.stat().st_size, "partitionValues": {"p": partition}}
    commit(path, {"add": {**place, "modificationTime": 0, "dataChange": True}})


def values(cluster: phantom.Cluster, path: Path, column: str, **options: Any) -> list[Any]:
    return [row[column] for row in payers(load(cluster, path, vertices=path, **options), [column])]


def test_a_time_in_the_zone_of_sparks_session_is_not_taken_for_utc(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    delta_table(tmp_path, {"name": "p", "type": "timestamp"})
    append(tmp_path, 1, "2026-03-01 22:00:00")
    append(tmp_path, 2, "2026-03-05T03:00:00.000000Z")
    doubted: list[dict[str, Any]] = [
        {"vertices": tmp_path},
        {"edge_columns": "p"},
        {"edge_where": "p >= '2026-03-02'"},
    ]
    for options in doubted:
        with pytest.raises(phantom.InvalidInput, match="zone of the Spark session"):
            load(cluster, tmp_path, **options)
    assert load(cluster, tmp_path).edges == 2
    assert load(cluster, tmp_path, edge_where="p >= '2026-03-04'").edges == 1
    assert [time.hour for time in values(cluster, tmp_path, "p", types={"p": "timestamp"})] == [22, 3]


def chars(name: str, width: int) -> dict[str, Any]:
    return {"name": name, "type": "string", "metadata": {"__CHAR_VARCHAR_TYPE_STRING": f"char({width})"}}


def test_a_char_is_padded(cluster: phantom.Cluster, tmp_path: Path) -> None:
    delta_table(tmp_path, chars("c", 4), chars("p", 4))
    append(tmp_path, 1, "x", c=["äb"])
    append(tmp_path, 2, "x   ", c=["äb  "])
    assert values(cluster, tmp_path, "c") == ["äb  "] * 2
    assert load(cluster, tmp_path, edge_where="p = 'x   ' AND c = 'äb  '").edges == 2


def test_the_padding_of_a_char_does_not_count_beside_a_literal_or_another_char(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    path = tmp_path / "table"
    path.mkdir()
    delta_table(path, chars("c", 4), chars("p", 6), {"name": "s", "type": "string"})
    append(path, 1, "ACH", c=["ACH "], s=["ACH"], payee=[2])
    append(path, 2, "ACH   ", c=["ACH"], s=["ACH "], payee=[3])
    append(path, 3, "WIRE", c=["CARD"], s=["x"], payee=[1])
    graph = load(cluster, path, vertices=path, edge_columns=["c", "p", "s"])
    for condition, kept in {
        "c = 'ACH' AND 'ACH' = p": [1, 2],
        "c IN ('ACH      ', 'x')": [1, 2],
        "p NOT IN ('ACH')": [3],
        "c BETWEEN 'A' AND 'ACH'": [1, 2],
        "c > 'ACH'": [3],
        "c = p": [1, 2],
        "c = s": [2],
    }.items():
        assert [row["id"] for row in payers(load(cluster, path, edge_where=condition), [])] == kept, condition
        assert sorted(graph.cc(where=condition).to_arrow()["id"].to_pylist()) == kept, condition
        rows = graph.degree(edge_where=condition).to_arrow().to_pylist()
        assert sorted(row["id"] for row in rows if row["out_degree"]) == kept, condition
    job = graph.aggregate({"n": "sum(self.c = other.p)"}, direction="out", where="c = 'ACH'")
    assert job.to_arrow().sort_by("id")["n"][0].as_py() == 1


def test_the_padding_of_a_char_is_no_part_of_an_id(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    delta_table(tmp_path, chars("c", 4), chars("p", 6))
    append(tmp_path, 1, "a", c=["b   "])
    append(tmp_path, 2, "b     ", c=["c"])
    vertices = {"id": ["a", "b", "c   "], "n": [1, 2, 3]}
    graph = cluster.load(name, tmp_path, vertices, src="p", dst="c")
    table = graph.bfs("a").to_arrow(with_columns="n").sort_by("id")
    assert table.select(["id", "n"]).to_pydict() == {"id": ["a", "b", "c"], "n": [1, 2, 3]}
    assert graph.cc(where="id = 'b'").to_arrow()["id"].to_pylist() == ["b"]
    assert graph.edges_at("b").num_rows == 2
    assert cluster.load(f"{name}2", tmp_path, src="p", dst="c", edge_where="p = 'b' AND c = 'c'").edges == 1


def test_an_id_equals_a_char_that_has_its_padding(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    table = tmp_path / "table"
    table.mkdir()
    delta_table(table, chars("c", 4), chars("p", 4), chars("owner", 6))
    append(table, 1, "a   ", c=["b   "], owner=["a     "])
    append(table, 2, "b   ", c=["a   "], owner=["a     "])
    tables: dict[str, Any] = {
        "edges": table,
        "vertices": table,
        "src": "p",
        "dst": "c",
        "id": "c",
        "edge_columns": "owner",
        "types": {"id": "text"},
    }
    jobs = tmp_path / "jobs.jsonl"
    asked = [
        {"name": "own", "algorithm": "cc", "where": "id = owner"},
        {"name": "paid", "algorithm": "bfs", "sources": ["a"], "edge_where": "src = owner"},
        {
            "name": "far",
            "algorithm": "aggregate",
            "direction": "out",
            "values": {"n": "sum(other.id = self.owner)"},
        },
    ]
    jobs.write_text("\n".join(map(json.dumps, asked)))
    graph = cluster.load(name, **tables)
    batch = graph.submit(jobs)
    assert batch["own"].to_arrow()["id"].to_pylist() == ["a"]
    assert batch["paid"].to_arrow().sort_by("id")["id"].to_pylist() == ["a", "b"]
    assert batch["far"].to_arrow().sort_by("id")["n"].to_pylist() == [0, 1]
    assert graph.edges_at("a", edge_where="src = owner").num_rows == 1
    batch.save(tmp_path / "out")
    phantom.verify(jobs, results=tmp_path / "out", **tables)


def test_plain_ids_keep_their_spaces_beside_a_char(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    table = tmp_path / "table"
    table.mkdir()
    delta_table(table, {"name": "c", "type": "string"}, {"name": "p", "type": "string"}, chars("code", 4))
    append(table, 1, "b", c=["a"], code=["x   "])
    append(table, 2, "b", c=["a "], code=["x   "])
    tables: dict[str, Any] = {"edges": table, "src": "p", "dst": "c", "edge_columns": "code"}
    jobs = tmp_path / "jobs.jsonl"
    filters = {"equal": "id = 'a'", "among": "id IN ('a ', 'z')"}
    jobs.write_text(
        "\n".join(json.dumps({"name": n, "algorithm": "cc", "where": it}) for n, it in filters.items())
    )
    batch = cluster.load(name, **tables).submit(jobs)
    assert [batch[job].to_arrow()["id"].to_pylist() for job in filters] == [["a"], ["a "]]
    batch.save(tmp_path / "out")
    phantom.verify(jobs, results=tmp_path / "out", **tables)


def test_a_partition_may_be_widened_from_dates_to_times(cluster: phantom.Cluster, tmp_path: Path) -> None:
    delta_table(tmp_path, {"name": "p", "type": "timestamp_ntz"})
    append(tmp_path, 1, "2026-03-01")
    append(tmp_path, 2, "2026-03-01 05:00:00")
    assert values(cluster, tmp_path, "p") == [datetime.datetime(2026, 3, 1, hour) for hour in [0, 5]]


def test_icebergs_bytes_may_have_a_default_and_its_manifests_be_bzip2(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    table, path = iceberg_table(tmp_path, **{"write.avro.compression-codec": "bzip2"})
    table.append(accounts(range(5)))
    table.update_schema().add_column("x", BinaryType(), default_value=b"\xff\0a").commit()
    assert values(cluster, path, "x") == [b"\xff\0a"] * 5


@pytest.mark.parametrize("declared", ["unknown", "variant", "geometry", "geography(srid:4326, spherical)"])
def test_a_column_of_a_new_iceberg_type_is_left_out(
    cluster: phantom.Cluster, tmp_path: Path, declared: str
) -> None:
    table, path = iceberg_table(tmp_path)
    table.append(accounts(range(5)))
    table.update_schema().add_column("x", StringType()).commit()
    file = Path(table.metadata_location.removeprefix("file://"))
    metadata = json.loads(file.read_text())
    metadata["schemas"][-1]["fields"][-1]["type"] = declared
    file.write_text(json.dumps({**metadata, "format-version": 3, "next-row-id": 0}))
    with pytest.warns(match="`x` was left out"):
        check(cluster, path, accounts(range(5)))


def test_rows_may_be_deleted_by_a_wide_decimal(cluster: phantom.Cluster, tmp_path: Path) -> None:
    table, path = iceberg_table(tmp_path)
    table.update_schema().add_column("key", DecimalType(38, 0)).commit()
    keys = pa.array([decimal.Decimal(10**30 + n) for n in range(5)], pa.decimal128(38, 0))
    table.append(accounts(range(5)).append_column("key", keys))
    table.append(accounts(range(5, 10)))
    add_deletes(table, path, pa.table({"key": keys[1:]}))
    assert [row["id"] for row in payers(load(cluster, path), [])] == [0, *range(5, 10)]


def test_a_file_of_deletes_is_not_known_by_its_size_and_time(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    table, path, data = iceberg_table_of_one_file(tmp_path, 5)
    add_deletes(table, path, pa.table({"file_path": [data.as_uri()], "pos": [1]}))
    (deletes,) = set(path.glob("data/*.parquet")) - {data}
    before = load(cluster, path)
    assert cluster.load(before.name, path, src="id", dst="payee").edges == 4
    stat = deletes.stat()
    pq.write_table(pa.table({"file_path": [data.as_uri()], "pos": [2]}), deletes)
    os.utime(deletes, ns=(stat.st_atime_ns, stat.st_mtime_ns))
    assert deletes.stat().st_size == stat.st_size
    assert [row["id"] for row in payers(load(cluster, path, like=before), [])] == [0, 1, 3, 4]
    with pytest.raises(phantom.Conflict):
        cluster.load(before.name, path, src="id", dst="payee")


def test_duckdbs_differences_may_need_33_bits(cluster: phantom.Cluster, tmp_path: Path) -> None:
    path = tmp_path / "t.parquet"
    columns = (
        "(hash(range) % 4294967296)::uinteger u, if(range % 9 > 0, u::bigint - 2147483648, null)::integer i"
    )
    rows = f"select range id, -1 payee, {columns} from range(3000)"
    duckdb.sql(f"copy ({rows}) to '{path}' (parquet_version v2)")
    assert "DELTA_BINARY_PACKED" in pq.read_metadata(path).row_group(0).column(3).encodings
    for column in ["u", "i"]:
        expected = duckdb.sql(f"select {column} from ({rows}) order by id").fetchall()
        assert values(cluster, path, column) == [value for (value,) in expected]
