"""Random graphs and batches for `cliffs.py`.

A shape takes a generator for its few parameters, another for its edges, and about how many edges to make. It
returns the number of vertices, and the edges' two ends. The two generators keep a seed's shape the same at
every size.
"""

import numpy as np
from deal import DealtGraph

ALGORITHMS = ("bfs", "pagerank", "cc", "kcore", "betweenness")
FEWEST_EDGES_A_PART = 20_000


def chains(style, random, edges):
    """Paths, on which an edge may skip a few places, with a few links between them."""
    length = style.choice([20, 100, 500, 2000])
    longest_step = style.choice([1, 2, 8])
    links_a_chain = style.choice([0, 1, 4])
    count = max(1, edges // (length * longest_step))
    places = np.arange(count * length).reshape(count, length)
    links = random.integers(0, places.size, (2, count * links_a_chain))
    steps = range(1, longest_step + 1)
    src = np.concatenate([links[0], *(places[:, :-step].ravel() for step in steps)])
    dst = np.concatenate([links[1], *(places[:, step:].ravel() for step in steps)])
    return places.size, src, dst


def grids(style, random, edges):
    """Lattices with some edges missing, like road maps."""
    longest_side = style.choice([30, 200, 1500])
    kept = style.choice([0.7, 0.9, 1])
    side = min(longest_side, int((edges / 2) ** 0.5))
    places = np.arange(edges // (2 * side * side) * side * side).reshape(-1, side, side)
    src = np.concatenate([places[:, :, :-1].ravel(), places[:, :-1].ravel()])
    dst = np.concatenate([places[:, :, 1:].ravel(), places[:, 1:].ravel()])
    keep = random.random(len(src)) < kept
    return places.size, src[keep], dst[keep]


def stars(style, random, edges):
    """A few hubs that have every edge."""
    hubs = style.choice([1, 4, 50, 1000])
    vertices = hubs + edges // min(hubs, style.choice([2, 4, 8]))
    outward = random.random(edges) < style.choice([0.05, 0.5, 0.95])
    hub = random.integers(0, hubs, edges)
    leaf = random.integers(0, vertices, edges)
    return vertices, np.where(outward, hub, leaf), np.where(outward, leaf, hub)


def layers(style, random, edges):
    """Each vertex points into the next layer, so that path counts grow exponentially with the depth."""
    depth = style.choice([6, 25, 40, 300])
    degree = style.choice([2, 5, 16])
    width = max(2, edges // (depth * degree))
    src = np.repeat(np.arange(width * (depth - 1)), degree)
    dst = (src // width + 1) * width + random.integers(0, width, len(src))
    return width * depth, src, dst


def power_law(style, random, edges):
    """Chung and Lu's model, in which the busy senders may or may not be the busy receivers."""
    vertices = edges // style.choice([3, 10, 40])
    exponent = style.choice([2.1, 2.4, 3])
    shift = vertices // 2 * style.choice([0, 1])
    src, dst = (vertices * random.random((2, edges)) ** ((exponent - 1) / (exponent - 2))).astype(np.int64)
    return vertices, src, (dst + shift) % vertices


def uniform(style, random, edges):
    vertices = edges // style.choice([2, 8, 50])
    return vertices, *random.integers(0, vertices, (2, edges))


def small_world(style, random, edges):
    """Near neighbours on a circle, and a few edges to anywhere."""
    vertices = edges // style.choice([4, 16])
    reach = style.choice([20, 500])
    is_far = random.random(edges) < style.choice([0.0005, 0.01, 0.1])
    src, anywhere = random.integers(0, vertices, (2, edges))
    near = (src + random.integers(-reach, reach + 1, edges)) % vertices
    return vertices, src, np.where(is_far, anywhere, near)


def tiny_components(style, random, edges):
    size = style.choice([3, 8, 40])
    vertices = edges // min(size - 1, style.choice([2, 6])) // size * size
    src = random.integers(0, vertices, edges)
    return vertices, src, src // size * size + random.integers(0, size, edges)


def tree(style, random, edges):
    """Each vertex hangs from an earlier one. The nearer that its parent must be, the deeper the tree."""
    farthest = style.choice([0.02, 0.3, 1])
    child = np.arange(1, edges // 2)
    parent = (child * (1 - farthest * random.random(len(child)))).astype(np.int64)
    return len(child) + 1, parent, child


SHAPES = (chains, grids, stars, layers, power_law, uniform, small_world, tiny_components, tree)


def draw_graph(binary, seed, edges):
    """One shape, or a mixture of up to four that a few edges join. Returns its description and the graph."""
    style = np.random.default_rng([seed, 0])
    random = np.random.default_rng([seed, 1])
    shapes = style.choice(np.array(SHAPES), style.choice([1, 1, 2, 3, 4]), replace=False)
    shares = style.dirichlet(np.ones(len(shapes)))
    vertices = 0
    parts = []
    for shape, share in zip(shapes, shares, strict=True):
        count, src, dst = shape(style, random, max(FEWEST_EDGES_A_PART, int(edges * share)))
        mutual = random.random(len(src)) < style.choice([0, 0, 0.2, 1])
        parts.append(vertices + np.array([np.append(src, dst[mutual]), np.append(dst, src[mutual])]))
        vertices += count
    if len(shapes) > 1:
        parts.append(random.integers(0, vertices, (2, style.choice([0, 50, 5000]))))
    src, dst = np.concatenate(parts, axis=1)
    ids = random.permutation(vertices) if style.random() < 0.7 else np.arange(vertices)
    return "+".join(shape.__name__ for shape in shapes), DealtGraph(binary, ids, src, dst, seed)


def draw_batch(graph, seed, count):
    """Jobs of one to five algorithms, whose filters come from the generator's night."""
    random = np.random.default_rng([seed, 2])
    algorithms = random.choice(ALGORITHMS, random.choice([1, 1, 2, 5, 5]), replace=False)
    shares = random.dirichlet(np.full(len(algorithms), 2))
    night = graph.nights["jobs-distinct.jsonl"]
    filters = [job["where"] for job in night if "where" in job][: random.choice([1, 4, 200])]
    filters += ["kind <> 'merchant'"] * random.choice([0, 1, len(filters)])
    filtered_share = random.choice([0, 0.5, 0.8, 1])
    # A source that is drawn without regard to its edges may reach nothing at all.
    blind_share = random.choice([0, 0.3, 1])
    jobs = []
    for number in range(count):
        algorithm = str(random.choice(algorithms, p=shares))
        parameters, source_count = draw_parameters(algorithm, random)
        job = {"name": f"{number}-{algorithm}", "algorithm": algorithm, **parameters}
        if random.random() < filtered_share:
            job["where"] = str(random.choice(filters))
        if source_count > 0:
            draw_sources = graph.any_sources if random.random() < blind_share else graph.sources_with_edges
            job["sources"] = draw_sources(job, source_count)
        jobs.append(job)
    return jobs


def draw_parameters(algorithm, random):
    """A job's own parameters, and how many sources it names."""

    def one_of(*choices):
        return choices[random.integers(len(choices))]

    if algorithm == "bfs":
        depth = one_of({}, {}, {"max_depth": one_of(2, 4, 10)})
        return {"direction": one_of("out", "out", "in", "both"), **depth}, one_of(1, 1, 5, 100)
    if algorithm == "pagerank":
        parameters = {"damping": one_of(0.85, 0.85, 0.7, 0.9), "iterations": one_of(20, 20, 5, 40)}
        return parameters, one_of(0, 0, 1, 30)
    if algorithm == "kcore":
        return one_of({}, {"k": one_of(2, 3)}, {"k": one_of(5, 10, 20)}), 0
    if algorithm == "betweenness":
        count = int(random.integers(1, 17))
        return one_of(({}, count), ({}, count), ({"samples": count, "seed": int(random.integers(1000))}, 0))
    return {}, 0
