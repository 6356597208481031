"""Peers that take the simple graph of the payments, with its vertices numbered in order of id."""

import importlib
import re
import subprocess
import time
from pathlib import Path

import numpy as np

from .host import CORES, Host, Job

GBBS = {"sssp": "DeltaStepping", "scc": "StronglyConnectedComponents", "triangles": "Triangle"}


def number(host: Host) -> None:
    """Makes the tables `places` and `links`. A link weighs its least amount, in whole cents."""
    host.db.sql("""CREATE TABLE IF NOT EXISTS places AS
            SELECT id, (row_number() OVER (ORDER BY id) - 1)::INT AS n FROM accounts;
        CREATE TABLE IF NOT EXISTS links AS SELECT a.n AS s, b.n AS t, round(100 * min(amount))::INT AS w
            FROM payments JOIN places a ON a.id = src JOIN places b ON b.id = dst GROUP BY ALL""")


def write_adjacency(host: Host, links: str, is_weighted: bool) -> Path:
    host.db.sql(f"CREATE OR REPLACE TABLE listed AS FROM ({links}) ORDER BY s, t")
    degrees = "places LEFT JOIN (SELECT s AS n, count(*) AS d FROM listed GROUP BY s) USING (n)"
    sections = [
        f"SELECT '{'Weighted' * is_weighted}AdjacencyGraph'",
        "SELECT count(*) FROM places",
        "SELECT count(*) FROM listed",
        f"SELECT sum(coalesce(d, 0)) OVER (ORDER BY n) - coalesce(d, 0) FROM {degrees} ORDER BY n",
        "SELECT t FROM listed",
        *["SELECT w FROM listed"] * is_weighted,
    ]
    path, part = host.folder / "graph.adj", host.folder / "section.csv"
    with path.open("wb") as whole:
        for section in sections:
            host.db.sql(f"COPY ({section}) TO '{part}' (HEADER FALSE)")
            whole.write(part.read_bytes())
    return path


def gbbs(host: Host, programs: Path, job: Job) -> str:
    """Its own timer's seconds, with the best of some settings. Of triangles it finds only the total."""
    number(host)
    links, settings = "FROM links", [""]
    if job["algorithm"] == "triangles":
        links, settings = "SELECT s, t FROM links UNION SELECT t, s FROM links", ["-s"]
    if job["algorithm"] == "sssp":
        [(source,)] = host.db.sql(f"SELECT n FROM places WHERE id = {job['sources'][0]}").fetchall()
        settings = [f"-src {source} -delta {delta}" for delta in (32, 128, 512)]
    graph = write_adjacency(host, links, "weight" in job)

    def seconds(flags: str) -> list[float]:
        command = [str(programs / GBBS[job["algorithm"]]), *flags.split(), str(graph)]
        said = subprocess.check_output(command, env={"PARLAY_NUM_THREADS": str(CORES)}, text=True)
        return [float(figure) for figure in re.findall(r"### Running Time: (\S+)", said)]

    return " ".join(f"{figure:.3g}" for figure in min(map(seconds, settings), key=sum))


def networkit(host: Host, result: Path) -> str:
    """ParallelLeiden's seconds and modularity, and the modularity of Phantom's result."""
    library = importlib.import_module("networkit")
    library.setNumberOfThreads(CORES)
    number(host)
    pairs = host.db.sql("SELECT DISTINCT least(s, t) AS s, greatest(s, t) AS t FROM links ORDER BY ALL").df()
    ours = host.db.sql(f"""SELECT leader.n FROM '{result}/*.parquet' JOIN places own USING (id)
        JOIN places leader ON leader.id = community ORDER BY own.n""").df()["n"]
    graph = library.Graph(len(ours))
    graph.addEdges((pairs["s"].to_numpy(np.uint64), pairs["t"].to_numpy(np.uint64)))
    began = time.monotonic()
    search = library.community.ParallelLeiden(graph).run()
    seconds = time.monotonic() - began
    quality = library.community.Modularity().getQuality
    theirs = quality(search.getPartition(), graph)
    own = quality(library.Partition(0, ours.to_list()), graph)
    return f"{seconds:.3g} at modularity {theirs:.4f}, and Phantom's is {own:.4f}"
