"""Columns that take far more than the disks have free, once they are decoded, are read within that room."""

import random
import shutil

import pyarrow as pa
import pyarrow.parquet as pq

from .rigs import SCRATCH, run, until, write_file
from .rigs.cluster import Client
from .rigs.loopback import Loopback

MACHINES = "abc"
ROWS = 30_000


def start_with(table: pa.Table, free_mib: int) -> Client:
    """Three nodes of 128 MiB that have loaded `table` as `g`, and whose disks then have so much room."""
    cluster = Loopback()
    cluster.start_coordinator(0, "head")
    for machine in MACHINES:
        (SCRATCH / machine).mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=512m,mode=700", "none", SCRATCH / machine)
        cluster.start_node(machine, flags=("--memory=128MiB",))
    client = cluster.client(0)
    until("the nodes", lambda: "3 of 3 nodes are up" in client.attempt("status").stdout)
    pq.write_table(table, SCRATCH / "vertices.parquet", row_group_size=ROWS // 12)
    edges = write_file("src,dst\n1,2\n")
    client.run("load", "g", "--edges", edges, "--vertices", SCRATCH / "vertices.parquet")
    client.run("submit", "g", client.batch({"name": "all", "algorithm": "cc"}), "--wait")
    for machine in MACHINES:
        size = shutil.disk_usage(SCRATCH / machine).used + (free_mib << 20)
        run("mount", "-o", f"remount,size={size}", SCRATCH / machine)
    return client


def test_a_table_of_several_times_the_room_is_exported_and_downloaded() -> None:
    draw = random.Random(1)
    # No general compression finds that these repeat, since each batch has few of them.
    values = pa.array([draw.randbytes(400) for _ in range(200)])
    names = [f"note{number}" for number in range(8)]
    notes = {name: values.take([draw.randrange(len(values)) for _ in range(ROWS)]) for name in names}
    table = pa.table({"id": range(ROWS), **notes})
    client = start_with(table, free_mib=16)

    client.run("export", 1, "--to", SCRATCH / "exported", "--with", ",".join(names))
    client.run("result", 1, "--out", SCRATCH / "downloaded", "--with", ",".join(names[:4]))
    for folder in ["exported/all", "downloaded"]:
        read = pq.read_table(SCRATCH / folder).drop_columns("component").sort_by("id")
        assert read.num_columns > 4 and read.equals(table.select(read.column_names))
