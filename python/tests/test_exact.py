"""Ids that no float can hold stay exact on every way in and out, in columns that also have NULLs."""

import json
import os
import subprocess

import duckdb
import networkx as nx
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import phantom
from phantom._command import binary

# The graph is a path through these, and each vertex's `owner` is the next one.
IDS = [2**63 - 1, -(2**63), 2**53 + 1, -(2**53) - 1, 2**63 - 2, 7]
EDGES = {"src": IDS[:-1], "dst": IDS[1:]}
VERTICES = {"id": IDS, "owner": [*IDS[1:], None]}
ROWS = list(zip(IDS, range(len(IDS)), [None, *IDS], VERTICES["owner"], strict=False))


def rows_of_pandas(frame):
    columns = [[None if pd.isna(cell) else int(cell) for cell in frame[name]] for name in frame]
    return zip(*columns, strict=True)


READERS = {
    "arrow": lambda folder: [tuple(row.values()) for row in pq.read_table(folder).to_pylist()],
    "pandas": lambda folder: rows_of_pandas(pd.read_parquet(folder)),
    "polars": lambda folder: pl.read_parquet(f"{folder}/*.parquet").rows(),
    "duckdb": lambda folder: duckdb.sql(f"FROM '{folder}/*.parquet'").fetchall(),
}


def in_order(rows):
    return sorted(rows, key=lambda row: row[1])


@pytest.fixture(scope="module")
def batch(cluster):
    graph = cluster.load("extreme-ids", pa.table(EDGES), pa.table(VERTICES))
    return graph.submit([{"name": "search", "algorithm": "bfs", "sources": IDS[:1], "paths": True}]).wait()


@pytest.fixture
def search(batch):
    return batch["search"]


@pytest.mark.parametrize("choice", [{}, {"top": 6}, {"ids": IDS}, {"path_to": IDS[-1]}])
def test_to_pandas(search, choice):
    assert in_order(rows_of_pandas(search.to_pandas(**choice, with_columns="owner"))) == ROWS


@pytest.mark.parametrize("reader", READERS)
def test_readers_of_downloads_and_exports(batch, search, reader, tmp_path):
    search.save(tmp_path / "saved", with_columns="owner")
    search.export(tmp_path, with_columns="owner")
    batch.export(tmp_path / "joined", join=True, with_columns="owner")
    for folder in ["saved", search.name, "joined"]:
        assert in_order(READERS[reader](tmp_path / folder)) == ROWS, folder


def test_a_frame_can_be_written_as_csv_become_a_graph_and_name_the_next_sources(cluster, search):
    frame = search.to_pandas(path_to=IDS[-1])
    assert frame.to_csv(index=False).splitlines()[1:3] == [f"{IDS[0]},0,", f"{IDS[1]},1,{IDS[0]}"]
    assert list(nx.from_pandas_edgelist(frame.dropna(), "parent", "id")) == IDS
    again = cluster.graph("extreme-ids").bfs(frame["parent"].dropna(), max_depth=0)
    assert sorted(again.to_pandas()["id"]) == sorted(IDS[:-1])


def test_the_command_prints_exact_text_and_json(tmp_path):
    with phantom.local(nodes=2, threads=1, dir=tmp_path / "cluster") as cluster:
        job = cluster.load("g", pa.table(EDGES), pa.table(VERTICES)).bfs(IDS[0], paths=True).wait()
        argv = [binary(), "result", str(job.id), "--top=6", "--with=owner"]
        environment = os.environ | {"PHANTOM_CLUSTER": str(tmp_path / "cluster")}
        text = subprocess.check_output(argv, env=environment, text=True)
        objects = json.loads(subprocess.check_output([*argv, "--json"], env=environment))
        assert job.status().spec["sources"] == IDS[:1]
    assert [tuple(map(json.loads, line.split())) for line in text.splitlines()[1:]] == ROWS
    assert [(row["id"], row["distance"], row["parent"], row["owner"]) for row in objects] == ROWS


def as_csv(folder):
    pl.DataFrame(EDGES).write_csv(folder / "edges.csv")
    pl.DataFrame(VERTICES).write_csv(folder / "vertices.csv")
    return folder / "edges.csv", folder / "vertices.csv"


def as_networkx(_):
    graph = nx.path_graph(IDS, nx.DiGraph)
    nx.set_node_attributes(graph, dict(zip(IDS, IDS[1:], strict=False)), "owner")
    return (graph,)


def as_pandas(_):
    return pd.DataFrame(EDGES), pd.DataFrame(VERTICES, dtype="Int64")


def as_polars(_):
    return pl.DataFrame(EDGES), pl.DataFrame(VERTICES)


@pytest.mark.parametrize("tables", [as_csv, as_networkx, as_pandas, as_polars])
def test_every_way_in(cluster, name, tables, tmp_path):
    job = cluster.load(name, *tables(tmp_path)).bfs(IDS[0], paths=True)
    assert in_order(pl.from_arrow(job.to_arrow(with_columns="owner")).rows()) == ROWS


def test_an_id_that_has_become_a_float_is_refused(cluster, search):
    with pytest.raises(phantom.PhantomError):
        search.to_arrow(ids=[float(IDS[2])])
    with pytest.raises(phantom.PhantomError):
        cluster.graph("extreme-ids").bfs([float(IDS[2])])
