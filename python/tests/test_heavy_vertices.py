"""`leiden` keeps its bound when a few vertices, or a few groups, have nearly all the weight."""

import json

import networkx as nx
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import phantom

CORE = [(4, 3, 4), (1, 6, 5), (6, 3, 6), (5, 0, 9), (1, 4, 1), (1, 0, 8), (0, 4, 4), (3, 2, 15), (6, 2, 6)]
CORE += [(6, 5, 7), (3, 0, 6)]


def test_many_light_edges_do_not_leave_the_heavy_ones_to_luck(cluster, name):
    light = [(100 + v, 100 + v // 3 * 3 + (v + 1) % 3, 1) for v in range(33_000)]
    rows = [(a, b, weight * 10**8) for a, b, weight in CORE] + light
    edges = dict(zip(["src", "dst", "amount"], zip(*rows, strict=True), strict=True))
    batch = cluster.load(name, edges, edge_columns="amount").submit(
        {"name": f"seed{seed}", "algorithm": "leiden", "weight": "amount", "seed": seed} for seed in range(6)
    )
    core = nx.Graph()
    core.add_weighted_edges_from(CORE)
    runs = [nx.community.louvain_communities(core, seed=seed) for seed in range(31)]
    median = sorted(nx.community.modularity(core, run) for run in runs)[15]
    for job in batch.values():
        communities = job.to_pandas(ids=list(core)).groupby("community")["id"].apply(set)
        assert nx.community.modularity(core, communities) >= median - 0.01, job.name


def planted(seed):
    """About 70,000 edges among 6 to 13 large groups, with random weights."""
    random = np.random.default_rng(seed)
    groups = int(random.integers(6, 14))
    size = int(random.choice([300, 800]))
    pairs = ((a, b) for a in range(groups) for b in range(a) if random.random() < 3.5 / groups)
    links = [(a, b, int(random.integers(1, 16))) for a, b in pairs]
    inner = float(random.choice([0.3, 0.6, 1, 2]))
    unit = 70_000 / (sum(weight for *_, weight in links) * (1 + inner))
    links += [(a, a, sum(link[2] for link in links if a in link[:2]) / 2 * inner) for a in range(groups)]
    ends = [
        [group * size + random.integers(0, size, int(weight * unit)) for group in pair]
        for *pair, weight in links
    ]
    src, dst = np.concatenate(ends, axis=1)
    return pa.table({"src": src, "dst": dst, "w": random.lognormal(0, 1, len(src))})


@pytest.mark.parametrize(
    ("seed", "settings"),
    [
        (114, {}),
        (94, {"weight": "w", "resolution": 0.5}),
        (90, {"resolution": 0.77}),
        (90, {"resolution": 0.77, "seed": 1}),
    ],
)
def test_a_few_large_groups_are_not_left_merged(cluster, name, tmp_path, seed, settings):
    edges = tmp_path / "edges.parquet"
    pq.write_table(planted(seed), edges)
    jobs = tmp_path / "jobs.jsonl"
    jobs.write_text(json.dumps({"name": "found", "algorithm": "leiden", **settings}))
    cluster.load(name, edges, edge_columns="w").submit(jobs).save(tmp_path / "out")
    phantom.verify(jobs, results=tmp_path / "out", edges=edges, edge_columns="w")
