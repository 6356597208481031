"""`leiden` keeps its bound when a few vertices have nearly all the weight."""

import networkx as nx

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
