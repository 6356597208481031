"""Costs that must not grow with the wrong thing. Each open bug has its file in `journal/bugs`."""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import phantom

EDGES = {"src": [0], "dst": [1]}


def open_bug(record: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{record}.md")


@pytest.fixture
def own() -> Iterator[phantom.LocalCluster]:
    """A cluster on which nothing else is counted."""
    with phantom.local(nodes=1, threads=1, memory="200MiB") as cluster:
        yield cluster


def process_of(cluster: phantom.Cluster) -> Path:
    return Path("/proc", str(cluster.status()["nodes"][0]["pid"]))


def open_files(process: Path) -> Iterator[tuple[str, int]]:
    """The name and size of each."""
    for descriptor in (process / "fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            yield descriptor.readlink().name, descriptor.stat().st_size


def test_small_vertex_files_are_stored_together(own: phantom.LocalCluster, tmp_path: Path) -> None:
    files = 100
    for number in range(files):
        pq.write_table(pa.table({"id": [number], "risk": [number]}), tmp_path / f"{number}.parquet")
    own.load("many", EDGES, tmp_path)
    packs = list(own.dir.glob("node-0/**/*.pack"))
    assert len(packs) < files / 2


def test_a_nested_case_keeps_within_the_memory_limit(own: phantom.LocalCluster) -> None:
    text = "'" + "x" * 250 + "'"
    choice = text
    for _ in range(55):
        choice = f"CASE WHEN w > 1 THEN {choice} ELSE {text} END"
    rows = range(1 << 16)
    edges = {
        "src": [0 for _ in rows],
        "dst": [1 + row % 100 for row in rows],
        "w": [row % 97 for row in rows],
    }
    graph = own.load("labelled", edges, edge_columns="w")
    # It may fail alone.
    with contextlib.suppress(phantom.JobFailed):
        graph.cc(edge_where=f"{choice} > 'a'").wait()
    (peak_kib,) = re.findall(r"VmHWM:\s*(\d+)", (process_of(own) / "status").read_text())
    assert int(peak_kib) <= 200 << 10


@open_bug("origins-take-quadratic-time")
def test_more_rings_through_one_hub_take_no_more_searches(own: phantom.LocalCluster) -> None:
    def supersteps(rings: int) -> int:
        edges = [edge for a in range(1, 2 * rings, 2) for edge in [(0, a), (a, a + 1), (a + 1, 0)]]
        graph = own.load(f"rings-{rings}", dict(zip(["src", "dst"], zip(*edges, strict=True), strict=True)))
        job = graph.cycles(4, members=True)
        job.wait()
        return int(job.report()["supersteps"])

    assert supersteps(8000) < 1.5 * supersteps(2000)


def test_a_columns_first_use_does_not_connect_every_node_to_every_other(tmp_path: Path) -> None:
    nodes = 16
    for file in range(4 * nodes):
        ids = range(200 * file, 200 * (file + 1))
        pq.write_table(pa.table({"id": ids, "risk": ids}), tmp_path / f"{file}.parquet")
    with phantom.local(nodes, machines=2, threads=1, memory="200MiB", routing="grid") as cluster:
        graph = cluster.load("wide", {"src": range(12_000), "dst": range(1, 12_001)}, tmp_path)
        processes = [Path("/proc", str(node["pid"])) for node in cluster.status()["nodes"]]

        def sockets_after(**scope: str) -> set[str]:
            graph.submit([{"name": "degrees", "algorithm": "degree", **scope}], groups=1).wait()
            return {name for it in processes for name, _ in open_files(it) if name.startswith("socket:")}

        before = sockets_after()
        new = len(sockets_after(where="risk > 5") - before)
        # A connection has two ends, so this is half of what one from each node to each other takes.
        assert new < nodes * (nodes - 1)


@pytest.mark.parametrize("routing", ["grid", "direct"])
def test_naming_a_results_string_ids_takes_few_connections(tmp_path: Path, routing: str) -> None:
    nodes, vertices = 16, 20_000
    parents = {f"account-{child}": f"account-{child // 2}" for child in range(2, vertices)}
    with phantom.local(nodes, machines=2, threads=1, memory="200MiB", routing=routing) as cluster:
        graph = cluster.load("tree", {"src": list(parents.values()), "dst": list(parents)})
        job = graph.bfs(["account-1"], paths=True)
        job.wait()
        processes = [Path("/proc", str(node["pid"])) for node in cluster.status()["nodes"]]

        def sockets() -> set[str]:
            return {name for it in processes for name, _ in open_files(it) if name.startswith("socket:")}

        before = sockets()
        job.export(tmp_path / "exported")
        # A connection has two ends, so this is three quarters of one from each node to each other.
        assert routing == "direct" or len(sockets() - before) < 1.5 * nodes * (nodes - 1)
        for table in [pq.read_table(tmp_path / "exported"), job.to_arrow()]:
            shown = {row["id"]: row["parent"] for row in table.to_pylist() if row["distance"]}
            assert shown == parents
