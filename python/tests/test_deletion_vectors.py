"""Deletion vectors that neither Python library writes: inside a Delta log, and in Iceberg's Puffin files."""

import base64
import json
import struct
import zlib
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import write_deltalake
from pyiceberg import manifest
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.typedef import Record
from pyroaring import BitMap64
from test_lake import (
    DeletesWriter,
    accounts,
    add_manifest,
    check,
    commit,
    first_action,
    iceberg_table_of_one_file,
    protocol,
)

import phantom

ALPHANUMERIC = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
TO_Z85 = bytes.maketrans(
    ALPHANUMERIC.swapcase() + b"!#$%&()*+-;<=>?@^_`{|}~", ALPHANUMERIC + b".-:+=^!/*?&<>()[]{}@%$#"
)


def vector(rows: list[int]) -> bytes:
    return struct.pack("<I", 1681511377) + BitMap64(rows).serialize()


def all_but(deleted: list[int]) -> pa.Table:
    return accounts(range(20)).filter([number not in deleted for number in range(20)])


@pytest.mark.parametrize("deleted", [[0, 7, 19], [3, 4]])
def test_a_vector_may_be_inside_the_log(cluster: phantom.Cluster, tmp_path: Path, deleted: list[int]) -> None:
    write_deltalake(tmp_path, accounts(range(20)))
    inline = {
        "storageType": "i",
        "pathOrInlineDv": base64.b85encode(vector(deleted), pad=True).translate(TO_Z85).decode(),
        "sizeInBytes": len(vector(deleted)),
        "cardinality": len(deleted),
    }
    added = first_action(tmp_path, "add")
    removal = {"remove": {"path": added["path"], "dataChange": True}}
    commit(tmp_path, protocol("deletionVectors"), removal, {"add": {**added, "deletionVector": inline}})
    check(cluster, tmp_path, all_but(deleted))


class VectorsWriter(DeletesWriter):
    """Writes the fields that format 3 has added."""

    def new_writer(self) -> AvroOutputFile[manifest.ManifestEntry]:
        schema = self._with_partition(3)
        return AvroOutputFile(self._output_file, schema, "manifest_entry", schema, self._meta)


def test_each_vector_of_a_puffin_file_deletes_from_its_own_file(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    table, path, first = iceberg_table_of_one_file(tmp_path, 10)
    table.append(accounts(range(10, 20)))
    (second,) = set(path.glob("data/*.parquet")) - {first}
    contents = b"PFA1"
    blobs = {}
    for data, rows in {first: [0, 9], second: [1, 5]}.items():
        body = vector(rows)
        blobs[data] = {"type": "deletion-vector-v1", "offset": len(contents), "length": len(body) + 8}
        contents += struct.pack(">I", len(body)) + body + struct.pack(">I", zlib.crc32(body))
    footer = json.dumps({"blobs": list(blobs.values())}).encode()
    puffin = path / "data/deletes.puffin"
    puffin.write_bytes(contents + b"PFA1" + footer + struct.pack("<II", len(footer), 0) + b"PFA1")
    files = [
        manifest.DataFile.from_args(
            3,
            content=manifest.DataFileContent.POSITION_DELETES,
            file_path=puffin.as_uri(),
            file_format=manifest.FileFormat.PUFFIN,
            partition=Record(),
            record_count=2,
            file_size_in_bytes=puffin.stat().st_size,
            referenced_data_file=data.as_uri(),
            content_offset=blob["offset"],
            content_size_in_bytes=blob["length"],
        )
        for data, blob in blobs.items()
    ]
    add_manifest(table, VectorsWriter, table.spec(), files)
    check(cluster, path, all_but([0, 9, 11, 15]))
