"""Checks a binary against LDBC Graphalytics' validation vectors, for all six of its algorithms.

    python benchmarks/graphalytics.py VECTORS BINARY

VECTORS is the folder `graphalytics-validation/src/main/resources/validation-graphs` of
github.com/ldbc/ldbc_graphalytics. The parameters and the tolerance are those of its validation tests.
"""

import argparse
import json
import math
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from per_algorithm import Cluster

Job = dict[str, Any]
COLUMNS = dict(bfs="distance", cdlp="community", lcc="lcc", pr="rank", sssp="distance", wcc="component")


def jobs_with(source: int, rounds: int, iterations: int) -> dict[str, Job]:
    return {
        "bfs": {"algorithm": "bfs", "sources": [source]},
        "cdlp": {"algorithm": "communities", "iterations": rounds},
        "lcc": {"algorithm": "triangles"},
        "pr": {"algorithm": "pagerank", "iterations": iterations},
        "sssp": {"algorithm": "sssp", "sources": [source], "weight": "weight"},
        "wcc": {"algorithm": "cc"},
    }


def cases(vectors: Path) -> Iterator[tuple[Path, bool, Job, str, Path]]:
    """Each input, whether it is undirected, a job, its column, and the file of its right answer."""
    for short, long, source, iterations in [("dir", "directed", 1, 14), ("undir", "undirected", 2, 26)]:
        for name, job in jobs_with(1, 5, iterations).items():
            graph, answer = (vectors / name / f"{short}-{part}" for part in ("input", "output"))
            yield graph, short == "undir", job, COLUMNS[name], answer
        example = vectors / "example" / f"example-{long}"
        for name, job in jobs_with(source, 2, 2).items():
            yield example, short == "undir", job, COLUMNS[name], Path(f"{example}-{name.upper()}")


def words_of(path: Path) -> list[list[str]]:
    return [line.split() for line in path.read_text().splitlines() if line.strip()]


def write_tables(graph: Path, folder: Path) -> None:
    """An input is either adjacency lists, or a file of vertices and one of weighted edges."""
    if graph.exists():
        vertices = words_of(graph)
        edges = [[source, target, "1"] for source, *targets in vertices for target in targets]
    else:
        vertices, edges = (words_of(graph.with_suffix(suffix)) for suffix in (".v", ".e"))
    (folder / "vertices.csv").write_text("\n".join(["id", *(words[0] for words in vertices)]))
    (folder / "edges.csv").write_text("\n".join(["src,dst,weight", *map(",".join, edges)]))


def is_right(found: float | None, expected: str) -> bool:
    if found is None:
        return float(expected) >= 2**63 - 1
    return math.isclose(found, float(expected), rel_tol=1e-4)


def main(vectors: Path, binary: Path) -> int:
    failures = 0
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        cluster = Cluster(binary, folder / "cluster")
        cluster.run("up", "--dir", cluster.folder, "--nodes", 3)
        try:
            for number, (graph, is_undirected, job, column, answer) in enumerate(cases(vectors), 1):
                write_tables(graph, folder)
                tables = ["--edges", folder / "edges.csv", "--vertices", folder / "vertices.csv"]
                flags = ["--edge-columns", "weight", *["--undirected"] * is_undirected]
                cluster.run("load", f"g{number}", *tables, *flags)
                (folder / "job.jsonl").write_text(json.dumps(job | {"name": "job"}))
                cluster.run("submit", f"g{number}", folder / "job.jsonl", "--wait")
                found = {str(row["id"]): row[column] for row in cluster.run("result", number, "--top", 1000)}
                wrong = [
                    vertex for vertex, value in words_of(answer) if not is_right(found.get(vertex), value)
                ]
                print(answer.relative_to(vectors), f"differs at {wrong}" if wrong else "agrees")
                failures += bool(wrong)
        finally:
            cluster.run("down", "--dir", cluster.folder)
    return failures


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("vectors", type=Path)
    parser.add_argument("binary", type=Path)
    sys.exit(main(**vars(parser.parse_args())))
