"""The reference, checked against igraph and NetworkX.

Their answers are written as results and handed to `phantom verify`, which must accept them, and must
reject them once one value is changed. DuckDB evaluates the filters.
"""

import json
import math
import random
import subprocess
from collections import Counter

import duckdb
import igraph
import networkx as nx
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

FILTERS = [
    None,
    "risk >= 0.3",
    "NOT (risk < 0.2 AND region IN ('eu', 'us'))",
    "region <> 'eu' OR risk IS NULL",
    "opened >= DATE '2020-03-01' AND NOT frozen",
]


# Each algorithm below gives its columns by name, and each column its values by vertex.


def bfs(graph, sources, direction="out", max_depth=None, paths=False):
    view = {"out": graph, "in": graph.reverse(), "both": graph.to_undirected().to_directed()}[direction]
    distance = nx.multi_source_dijkstra_path_length(view, set(sources), cutoff=max_depth)
    nearer = {v: [u for u in view.predecessors(v) if distance.get(u) == distance[v] - 1] for v in distance}
    parent = {v: min(choices, default=None) for v, choices in nearer.items()}
    return {"distance": distance} | ({"parent": parent} if paths else {})


def degree(graph):
    peer = igraph.Graph.from_networkx(graph)
    counts = {way: dict(zip(graph, peer.degree(mode=way), strict=True)) for way in ("in", "out")}
    # The load merges repeats, so the rows cannot be counted.
    return {f"{way}_degree": counts[way] for way in counts} | {
        f"{way}_rows": dict.fromkeys(graph) for way in counts
    }


def cc(graph):
    return {"component": {v: min(part) for part in nx.weakly_connected_components(graph) for v in part}}


def scc(graph):
    peer = igraph.Graph.from_networkx(graph)
    parts = [peer.vs[part]["_nx_name"] for part in peer.connected_components("strong")]
    return {"component": {v: min(part) for part in parts for v in part}}


def triangles(graph):
    peer = igraph.Graph.from_networkx(graph)
    counts = Counter(v for triangle in peer.as_undirected().list_triangles() for v in triangle)
    around = [peer.induced_subgraph(set(peer.neighbors(v))) for v in peer.vs]
    return {
        "triangles": {v: counts[n] for n, v in enumerate(graph)},
        "lcc": {
            v: near.density() if near.vcount() > 1 else 0.0 for v, near in zip(graph, around, strict=True)
        },
    }


def cycles(graph, max_length, sources=None):
    peer = igraph.Graph.from_networkx(graph)
    distance = peer.distances()
    length = {
        v: 1 + min((distance[w][n] for w in peer.successors(n)), default=math.inf)
        for n, v in enumerate(graph)
    }
    return {"length": {v: length[v] for v in sources or graph if length[v] <= max_length}}


def kcore(graph, k=None):
    if k is not None:
        return {"id": {v: v for v in nx.k_core(graph.to_undirected(), k)}}
    peer = igraph.Graph.from_networkx(graph.to_undirected())
    return {"core": dict(zip(peer.vs["_nx_name"], peer.coreness(), strict=True))}


def pagerank(graph, iterations, damping=0.85, sources=None, tolerance=None):
    """igraph solves for the limit, which many iterations reach; a few are run on NetworkX's matrix."""
    reset = [float(sources is None or v in sources) for v in graph]
    if tolerance is not None:
        # NetworkX runs the same iteration on SciPy, and multiplies its tolerance by the number of vertices.
        start = dict(zip(graph, reset, strict=True))
        ranks = nx.pagerank(graph, damping, start, iterations, tolerance / len(graph), start).values()
    elif iterations >= 200:
        ranks = igraph.Graph.from_networkx(graph).personalized_pagerank(damping=damping, reset=reset)
    else:
        matrix = nx.google_matrix(graph, damping, personalization=dict(zip(graph, reset, strict=True)))
        ranks = [weight / sum(reset) for weight in reset]
        for _ in range(iterations):
            ranks = ranks @ matrix
    return {"rank": dict(zip(graph, map(float, ranks), strict=True))}


def betweenness(graph, sources):
    peer = igraph.Graph.from_networkx(graph)
    scores = peer.betweenness(sources=[n for n, v in enumerate(graph) if v in sources])
    return {"score": dict(zip(graph, scores, strict=True))}


def communities(graph, iterations):
    """No library has Graphalytics' deterministic definition, so this is its text in Python."""

    def vote(v):
        votes = Counter(label[w] for w in [*graph.predecessors(v), *graph.successors(v)])
        return min(votes, key=lambda choice: (-votes[choice], choice), default=label[v])

    label = {v: v for v in graph}
    for _ in range(iterations):
        label = {v: vote(v) for v in graph}
    return {"community": label}


def questions(graph, sources):
    yield bfs, {"sources": sources[:1]}
    yield bfs, {"sources": sources, "direction": "in", "max_depth": 2}
    yield bfs, {"sources": sources, "direction": "both"}
    yield bfs, {"sources": sources, "paths": True}
    yield bfs, {"sources": sources, "paths": True, "direction": "in", "max_depth": 2}
    yield bfs, {"sources": sources, "paths": True, "direction": "both"}
    # Nothing leads to these sources, so every `parent` is NULL.
    unreached = [v for v in graph if not graph.in_degree(v)][:4]
    yield bfs, {"sources": unreached, "paths": True, "direction": "in", "max_depth": 2}
    yield degree, {}
    yield cc, {}
    yield scc, {}
    yield triangles, {}
    yield cycles, {"max_length": 4}
    yield cycles, {"max_length": 10}
    yield cycles, {"max_length": 7, "sources": sorted(graph)[::2]}
    yield kcore, {}
    yield kcore, {"k": 2}
    yield pagerank, {"iterations": 300}
    yield pagerank, {"iterations": 300, "damping": 0.5, "sources": sources}
    yield pagerank, {"iterations": 3, "sources": sources}
    yield pagerank, {"iterations": 100, "tolerance": 0.01}
    yield pagerank, {"iterations": 100, "tolerance": 1e-3, "sources": sources}
    yield betweenness, {"sources": sources}
    yield communities, {"iterations": 5}


def write_graph(folder, name, rng):
    """Writes a random graph with repeats, self-loops, NULLs and unlisted vertices, and returns it."""
    ids = [name(n) for n in rng.sample(range(-(10**15), 10**15), 300)]
    edges = [(ids[int(rng.random() ** 2 * 280)], ids[int(rng.random() ** 2 * 280)]) for _ in range(900)]
    listed = ids[20:]
    vertices = {
        "id": listed,
        "risk": [rng.choice([None, rng.random(), rng.random()]) for _ in listed],
        "region": [rng.choice([None, "eu", "us", "apac"]) for _ in listed],
        "opened": pa.array([rng.randrange(18000, 19000) for _ in listed], pa.date32()),
        "frozen": [rng.random() < 0.2 for _ in listed],
    }
    pq.write_table(pa.table(vertices), folder / "vertices.parquet")
    pq.write_table(pa.table(list(zip(*edges, strict=True)), names=["src", "dst"]), folder / "edges.parquet")

    graph = nx.DiGraph(edges)
    graph.add_nodes_from(listed)
    graph.remove_edges_from(list(nx.selfloop_edges(graph)))
    return graph


def induce(graph, folder, condition):
    database = duckdb.connect()
    database.register("ids", pa.table({"id": list(graph)}))
    database.register("vertices", pq.read_table(folder / "vertices.parquet"))
    rows = database.sql(f"SELECT id FROM ids LEFT JOIN vertices USING (id) WHERE {condition or 'true'}")
    kept = {v for (v,) in rows.fetchall()}
    # `graph.subgraph` may list its vertices in the order of a set, which for strings changes with every run.
    subgraph = graph.copy()
    subgraph.remove_nodes_from(v for v in graph if v not in kept)
    return subgraph


def verify(binary, folder, answers):
    """Runs `phantom verify` on (job, columns) pairs, and returns the jobs that it rejects."""
    for job, columns in answers:
        result = folder / "results" / job["name"]
        result.mkdir(parents=True, exist_ok=True)
        ids = list(next(iter(columns.values())))
        table = {"id": ids} | {name: [values[v] for v in ids] for name, values in columns.items()}
        if "parent" in table:
            # Arrow cannot infer the type of a column that holds only NULLs.
            table["parent"] = pa.array(table["parent"], pa.array(ids).type)
        table |= {name: pa.array(table[name], pa.int64()) for name in table if name.endswith("_rows")}
        pq.write_table(pa.table(table), result / "part.parquet")
    (folder / "jobs.jsonl").write_text("".join(json.dumps(job) + "\n" for job, _ in answers))
    flags = "--edges edges.parquet --vertices vertices.parquet --results results --json"
    run = subprocess.run([binary, "verify", "jobs.jsonl", *flags.split()], cwd=folder, capture_output=True)
    assert run.stdout, run.stderr
    wrong = {verdict["name"]: verdict["error"] for verdict in json.loads(run.stdout) if verdict["error"]}
    assert (run.returncode == 0) == (not wrong)
    return wrong


def spoil(column, values, graph):
    """The same column with one row slightly wrong."""
    if not values:
        return {min(graph): 2}
    (v, value), *rest = values.items()
    if column == "id":
        return dict(rest)
    if column in ("component", "community", "parent"):
        return values | {v: next(w for w in graph if w != value)}
    if value is None:
        return values | {v: 0}
    return values | {v: value + (1 if isinstance(value, int) else 3e-6 * max(value, 1))}


@pytest.mark.parametrize("seed, name", [(1, int), (2, int), (3, "acct-{}".format)])
def test_verify_accepts_the_peers_answers_and_nothing_else(binary, tmp_path, seed, name):
    rng = random.Random(seed)
    graph = write_graph(tmp_path, name, rng)
    answers = []
    for condition in FILTERS:
        subgraph = induce(graph, tmp_path, condition)
        sources = rng.sample([v for v in subgraph if subgraph.out_degree(v)], 4)
        for algorithm, parameters in questions(subgraph, sources):
            job = {"name": f"job-{len(answers)}", "algorithm": algorithm.__name__, **parameters}
            job |= {"where": condition} if condition else {}
            answers.append((job, algorithm(subgraph, **parameters)))

    assert verify(binary, tmp_path, answers) == {}
    spoilt = [
        (job | {"name": f"{job['name']}-{column}"}, columns | {column: spoil(column, values, graph)})
        for job, columns in answers
        for column, values in columns.items()
    ]
    assert len(verify(binary, tmp_path, spoilt)) == len(spoilt)
