"""A batch as one feature table, against the same join made by DuckDB from the downloaded results."""

import contextlib

import duckdb
import pandas as pd
import pyarrow.parquet as pq
import pytest

import phantom

JOBS = [
    {"name": "ranks", "algorithm": "pagerank", "where": "risk > 0.3"},
    {"name": "parts", "algorithm": "cc", "where": "risk > 0.6"},
    {"name": "dense", "algorithm": "kcore", "k": 3},
]


@pytest.mark.parametrize("name_of", [int, "account-{}".format])
def test_a_joined_table_has_every_vertex_and_each_jobs_columns(name_of, tmp_path):
    edges = pd.DataFrame(
        [(name_of(i % 5000), name_of(i * i % 4999)) for i in range(12_000)], columns=["src", "dst"]
    )
    # Some vertices have no row here, and the notes are wide enough to fill several row groups in a shard.
    vertices = pd.DataFrame(
        [(name_of(i), i * 37 % 100 / 100, f"{i:04}" * 9000) for i in range(300, 5200)],
        columns=["id", "risk", "notes"],
    )
    # A joined table's row groups grow with a node's memory, so that must not depend on the host.
    with phantom.local(nodes=2, threads=2, memory="256MiB") as cluster:
        graph = cluster.load("g", edges, vertices)
        batch = graph.submit(JOBS)
        batch.export(tmp_path / "features", join=True, with_columns=["risk", "notes"])
        batch["parts"].export(tmp_path / "each", with_columns="notes")
        downloaded = batch["parts"].to_arrow(with_columns="notes")
        database = duckdb.connect()
        for name, job in batch.items():
            database.register(name, job.to_arrow())

    database.register("edges", edges)
    database.register("vertices", vertices)
    expected = database.sql("""
        SELECT id, rank AS ranks_rank, component AS parts_component,
            dense.id IS NOT NULL AS dense, risk, notes
        FROM (SELECT src AS id FROM edges UNION SELECT dst FROM edges UNION SELECT id FROM vertices)
        LEFT JOIN ranks USING (id) LEFT JOIN parts USING (id) LEFT JOIN dense USING (id)
        LEFT JOIN vertices USING (id) ORDER BY id""")
    found = database.sql(f"SELECT * FROM '{tmp_path}/features/*.parquet' ORDER BY id")
    assert found.columns == expected.columns
    assert found.fetchall() == expected.fetchall()
    assert max(pq.read_metadata(file).num_row_groups for file in tmp_path.glob("features/*.parquet")) > 1
    assert (tmp_path / "features/_SUCCESS").exists()
    assert pq.read_table(tmp_path / "each/parts").sort_by("id") == downloaded.sort_by("id")


def test_long_ids_are_written_in_groups_that_are_small_beside_the_memory_limit(tmp_path):
    limit, id_bytes = 96 << 20, 50_000
    ids = [f"v{i:04}" * (id_bytes // 5) for i in range(3000)]
    edges = pd.DataFrame({"src": ids[0:600:2], "dst": ids[1:600:2]})
    vertices = pd.DataFrame({"id": ids, "number": range(len(ids)), "note": [it[:5] for it in ids]})
    with phantom.local(nodes=1, threads=2, dir=tmp_path / "cluster") as cluster:
        cluster.load("g", edges, vertices).submit([{"name": "parts", "algorithm": "cc"}]).wait()
    with phantom.local(nodes=1, threads=2, memory=limit, dir=tmp_path / "cluster") as cluster:
        cluster.job(1).export(tmp_path / "out", with_columns=["number", "note"])

    found = pq.read_table(tmp_path / "out/parts").sort_by("number").to_pydict()
    components = [ids[i - i % 2 if i < 600 else i] for i in range(len(ids))]
    is_right = found == {**vertices.to_dict("list"), "component": components}
    assert is_right
    files = [pq.read_metadata(file) for file in tmp_path.glob("out/parts/*.parquet")]
    rows = [file.row_group(group).num_rows for file in files for group in range(file.num_row_groups)]
    assert len(rows) > len(files)
    assert (max(rows) - 1) * id_bytes < limit / 64


@pytest.mark.parametrize("string_ids", [False, True])
def test_results_on_two_loads_of_one_input_are_joined_by_vertex(cluster, name, tmp_path, string_ids):
    files = phantom.generate(tmp_path / "data", edges=100_000)
    first = cluster.load(name, files.edges, string_ids=string_ids)
    parts = first.scc().wait()
    first.remove()
    cores = cluster.load(name, files.edges, string_ids=string_ids).kcore()
    cluster._command("export", parts.id, cores.id, join=True, to=tmp_path / "joined")
    joined = pq.read_table(tmp_path / "joined").sort_by("id")
    assert joined["scc_component"].equals(parts.to_arrow().sort_by("id")["component"])
    assert joined["kcore_core"].equals(cores.to_arrow().sort_by("id")["core"])


def test_an_earlier_export_leaves_a_folder_that_a_later_failure_has_emptied(cluster, name, tmp_path):
    graph = cluster.load(name, {"src": [1], "dst": [2]})
    earlier, later = (graph.submit([{"name": "a", "algorithm": "bfs", "sources": [it]}]) for it in [1, 77])
    for batch in [later, earlier]:
        with contextlib.suppress(phantom.PhantomError):
            batch.export(tmp_path)
    assert not (tmp_path / "a/_SUCCESS").exists()
