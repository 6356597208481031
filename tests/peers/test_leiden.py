"""`leiden` on a real cluster, and `phantom verify`'s judgement of communities, against igraph's Leiden."""

import json
import random
import statistics
import subprocess
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import igraph
import networkx as nx
import pyarrow as pa
import pyarrow.parquet as pq
import pytest


def lfr(vertices: int, mixing: float) -> igraph.Graph:
    graph = nx.LFR_benchmark_graph(
        vertices,
        2.5,
        1.5,
        mixing,
        average_degree=12,
        max_degree=60,
        min_community=20,
        max_community=300,
        seed=1,
    )
    return igraph.Graph(list(graph.edges))


def fragments() -> igraph.Graph:
    cliques = [igraph.Graph.Full(size % 7 + 1) for size in range(3000)]
    return igraph.disjoint_union([*cliques, igraph.Graph.Ring(5000), igraph.Graph.Erdos_Renyi(9000, m=7000)])


def two_hubs() -> igraph.Graph:
    """Each has more neighbours than a vertex looks at in one turn."""
    spokes = [(hub, leaf) for hub in (0, 1) for leaf in range(2 + 20_000 * hub, 40_000 + 20_000 * hub)]
    return igraph.Graph(spokes + [(leaf, leaf + 1) for leaf in range(2, 59_000, 3)])


# The first three are small enough for every node to work on the whole graph.
FAMILIES: dict[str, Callable[[], igraph.Graph]] = {
    "karate": lambda: igraph.Graph.Famous("Zachary"),
    "tiny-random": lambda: igraph.Graph.Erdos_Renyi(100, m=400),
    "small-power-law": lambda: igraph.Graph.Barabasi(1500, 3),
    "lfr": lambda: lfr(10_000, 0.3),
    "blurred-lfr": lambda: lfr(8000, 0.6),
    "power-law": lambda: igraph.Graph.Static_Power_Law(15_000, 60_000, 2.2),
    "random": lambda: igraph.Graph.Erdos_Renyi(15_000, m=60_000),
    "tree": lambda: igraph.Graph.Barabasi(30_000, 1),
    "grid": lambda: igraph.Graph.Lattice([150, 150], circular=False),
    "fragments": fragments,
    "two-hubs": two_hubs,
}


def run(binary: Path, folder: Path, words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([binary, *words.split()], cwd=folder, capture_output=True, text=True)


@pytest.fixture(scope="module")
def cluster(binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    """The flag that names a running cluster."""
    folder = tmp_path_factory.mktemp("cluster")
    run(binary, folder, f"up --dir {folder} --nodes 2 --threads 2").check_returncode()
    yield f"--cluster {folder}"
    run(binary, folder, f"down --dir {folder}")


def write(folder: Path, family: str, jobs: list[dict[str, Any]]) -> igraph.Graph:
    """Writes a family's graph and some jobs, and returns the graph."""
    random.seed(1)
    graph = FAMILIES[family]().simplify()
    pq.write_table(pa.table({"id": range(graph.vcount())}), folder / "vertices.parquet")
    ends = list(zip(*graph.get_edgelist(), strict=True))
    pq.write_table(pa.table(ends, names=["src", "dst"]), folder / "edges.parquet")
    (folder / "jobs.jsonl").write_text("".join(json.dumps(job) + "\n" for job in jobs))
    return graph


def peer(graph: igraph.Graph, resolution: float) -> list[int]:
    """igraph's communities, once a further iteration changes nothing."""
    return list(graph.community_leiden("modularity", resolution=resolution, n_iterations=-1).membership)


def by_smallest_id(membership: list[int]) -> list[int]:
    smallest: dict[int, int] = {}
    return [smallest.setdefault(community, vertex) for vertex, community in enumerate(membership)]


SOURCE = "--edges edges.parquet --vertices vertices.parquet"


def solve_and_verify(binary: Path, cluster: str, folder: Path, name: str, source: str) -> None:
    for words in [
        f"load {name} {source} {cluster}",
        f"submit {name} jobs.jsonl --groups 1 --wait --out results --replace {cluster}",
        f"verify jobs.jsonl {source} --results results",
    ]:
        done = run(binary, folder, words)
        assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("family", FAMILIES)
def test_communities_are_connected_and_as_good_as_igraphs(
    binary: Path, cluster: str, tmp_path: Path, family: str
) -> None:
    resolutions = {"usual": 1, "coarse": 0.4, "fine": 3}
    jobs = [{"name": name, "algorithm": "leiden", "resolution": it} for name, it in resolutions.items()]
    graph = write(tmp_path, family, jobs)
    solve_and_verify(binary, cluster, tmp_path, family, SOURCE)

    for name, resolution in resolutions.items():
        labels = pq.read_table(tmp_path / "results" / name).sort_by("id")["community"].to_pylist()
        inside = graph.subgraph_edges(
            [edge for edge, (a, b) in enumerate(graph.get_edgelist()) if labels[a] == labels[b]],
            delete_vertices=False,
        )
        assert labels == by_smallest_id(inside.connected_components().membership)
        worst = min(graph.modularity(peer(graph, resolution), resolution=resolution) for _ in range(3))
        assert graph.modularity(labels, resolution=resolution) >= worst - 0.01, name


@pytest.mark.parametrize("family", ["karate", "small-power-law", "lfr"])
def test_weighted_communities_are_as_good_as_igraphs(
    binary: Path, cluster: str, tmp_path: Path, family: str
) -> None:
    graph = write(tmp_path, family, [{"name": "job", "algorithm": "leiden", "weight": "amount"}])
    ways = [[random.lognormvariate(0, 2) * random.randrange(4) for _ in graph.es] for _ in range(2)]
    src, dst = zip(*graph.get_edgelist(), strict=True)
    rows = pa.table({"src": src + dst, "dst": dst + src, "amount": ways[0] + ways[1]})
    pq.write_table(rows, tmp_path / "edges.parquet")
    solve_and_verify(binary, cluster, tmp_path, f"weighted-{family}", f"{SOURCE} --edge-columns amount")

    labels = pq.read_table(tmp_path / "results" / "job").sort_by("id")["community"].to_pylist()
    weights = [there + back for there, back in zip(*ways, strict=True)]
    runs = [graph.community_leiden("modularity", weights, n_iterations=-1) for _ in range(3)]
    assert graph.modularity(labels, weights) >= min(graph.modularity(it, weights) for it in runs) - 0.01


@pytest.mark.parametrize("family", ["karate", "small-power-law", "lfr", "grid"])
def test_verify_accepts_igraphs_communities_and_names_what_is_wrong_with_others(
    binary: Path, tmp_path: Path, family: str
) -> None:
    names = ["right", "misnamed", "apart", "poor", "relabelled"]
    graph = write(tmp_path, family, [{"name": name, "algorithm": "leiden"} for name in names])
    right = by_smallest_id(peer(graph, 1))
    largest = {label: vertex for vertex, label in enumerate(right)}
    far = next(
        v for v in reversed(range(graph.vcount())) if all(right[w] != 0 for w in [v, *graph.neighbors(v)])
    )
    answers = {
        "right": right,
        "relabelled": right,
        "misnamed": [largest[label] for label in right],
        "apart": [0 if vertex == far else label for vertex, label in enumerate(right)],
        "poor": by_smallest_id(graph.connected_components().membership),
    }
    for name, labels in answers.items():
        (tmp_path / "results" / name).mkdir(parents=True)
        numbers = {label: number + (name == "relabelled") for number, label in enumerate(sorted(set(labels)))}
        lasting = [numbers[label] for label in labels]
        table = pa.table({"id": range(graph.vcount()), "community": labels, "label": lasting})
        pq.write_table(table, tmp_path / "results" / name / "part.parquet")

    verdicts = json.loads(
        run(binary, tmp_path, f"verify jobs.jsonl {SOURCE} --results results --json").stdout
    )
    errors = {verdict["name"]: verdict["error"] for verdict in verdicts}
    assert errors["right"] is None
    assert "smallest id" in errors["misnamed"]
    assert "connected" in errors["apart"]
    assert "modularity" in errors["poor"]
    assert "has the label" in errors["relabelled"]


def inherited(communities: list[int], start: list[int | None]) -> list[int]:
    """The labels, by the manual's rule."""
    shares = Counter((value, own) for value, own in zip(start, communities, strict=True) if value is not None)
    offered: dict[int, int] = {}
    for value, own in sorted(shares, key=lambda pair: (-shares[pair], pair[1])):
        offered.setdefault(value, own)
    taken: dict[int, int] = {}
    for value, own in sorted(offered.items(), key=lambda pair: (-shares[pair], pair[0])):
        taken.setdefault(own, value)
    new = sorted(set(communities) - set(taken))
    taken |= {own: number for number, own in enumerate(new, max(offered, default=-1) + 1)}
    return [taken[own] for own in communities]


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("change", [0.003, 0.06, 0.5])
def test_communities_keep_last_nights_labels_as_well_as_igraphs(
    binary: Path, cluster: str, tmp_path: Path, family: str, change: float
) -> None:
    graph = write(tmp_path, family, [{"name": "job", "algorithm": "leiden", "start": "was"}])
    before = graph.subgraph_edges([e for e in graph.es if random.random() > change], delete_vertices=False)
    start = [7 * own - 20 if random.random() > change else None for own in peer(before, 1)]
    pq.write_table(pa.table({"id": range(graph.vcount()), "was": start}), tmp_path / "vertices.parquet")
    solve_and_verify(binary, cluster, tmp_path, f"{family}-{change}", SOURCE)

    found = pq.read_table(tmp_path / "results" / "job").sort_by("id").to_pydict()
    assert found["label"] == inherited(found["community"], start)
    inside = [e for e in graph.es if start[e.source] is not None and start[e.source] == start[e.target]]
    pieces = graph.subgraph_edges(inside, delete_vertices=False).connected_components().membership
    runs = [
        graph.community_leiden("modularity", initial_membership=pieces, n_iterations=-1) for _ in range(3)
    ]

    def kept(communities: list[int]) -> float:
        labels = inherited(by_smallest_id(communities), start)
        return statistics.mean(new == old for new, old in zip(labels, start, strict=True) if old is not None)

    assert graph.modularity(found["community"]) >= min(run.modularity for run in runs) - 0.01
    assert kept(found["community"]) >= min(kept(run.membership) for run in runs) - 0.05
