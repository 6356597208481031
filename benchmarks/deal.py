#!/usr/bin/env python3
"""Deals the payments generator's vertex properties and nights to any edge list, such as a real graph's.

    benchmarks/deal.py EDGES OUT [--undirected] [--seed 0] [--binary target/release/phantom]

EDGES is a Parquet or CSV file whose first two columns are integer ids. OUT becomes a folder like one that
`phantom generate` writes. The busiest vertices become the merchants, and the other properties are independent
of the graph. Each job keeps its filter, its parameters and its number of sources, which are drawn again from
this graph.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

NIGHTS = ("jobs.jsonl", "jobs-distinct.jsonl")
SAMPLED_EDGES = 1 << 16
ROWS_A_GROUP = 1 << 18


class DealtGraph:
    """A graph with the generator's properties. `src` and `dst` hold positions in `ids`."""

    def __init__(self, binary, ids, src, dst, seed):
        self.ids = ids
        self.src = src
        self.dst = dst
        self.random = np.random.default_rng(seed)
        self.sample = self.random.integers(0, len(src), SAMPLED_EDGES)
        with tempfile.TemporaryDirectory() as scratch:
            size = ["--edges", SAMPLED_EDGES, "--vertex-count", len(ids)]
            command = [binary, "generate", "--model", "payments", *size, "--seed", seed, "--out", scratch]
            subprocess.run(list(map(str, command)), check=True, capture_output=True)
            properties = pq.read_table(Path(scratch, "vertices")).drop_columns("id")
            self.nights = {name: read_jobs(Path(scratch, name)) for name in NIGHTS}
        # The generator writes its busiest vertices first.
        degrees = np.bincount(src, minlength=len(ids)) + np.bincount(dst, minlength=len(ids))
        busiest_first = np.lexsort((self.random.random(len(ids)), -degrees))
        self.vertices = properties.take(np.argsort(busiest_first)).add_column(0, "id", pa.array(ids))
        self.passing_by_filter = {}

    def passing(self, job):
        """Whether each vertex passes the job's filter."""
        where = job.get("where", "true")
        if where not in self.passing_by_filter:
            # DuckDB may return the rows in any order, and does for a long IN list.
            passing = duckdb.from_arrow(self.vertices).filter(where).select("id")
            self.passing_by_filter[where] = np.isin(self.ids, passing.fetchnumpy()["id"])
        return self.passing_by_filter[where]

    def any_sources(self, job, count):
        """Up to `count` vertices that pass the job's filter, whether or not they have edges."""
        candidates = np.flatnonzero(self.passing(job))
        if len(candidates) == 0:
            raise ValueError(f"no vertex passes {job['where']}; the graph is too small for a night")
        return self.choose(candidates, count)

    def sources_with_edges(self, job, count):
        """Up to `count` vertices from which the job's search can follow an edge, if the sample has any."""
        passing = self.passing(job)
        inside = self.sample[passing[self.src[self.sample]] & passing[self.dst[self.sample]]]
        if len(inside) == 0:
            return self.any_sources(job, count)
        ends = self.dst if job.get("direction") == "in" else self.src
        return self.choose(ends[inside], count)

    def choose(self, candidates, count):
        return np.unique(self.ids[self.random.choice(candidates, count)]).tolist()

    def write_tables(self, folder):
        edges = pa.table({"src": self.ids[self.src], "dst": self.ids[self.dst]})
        for name, table in (("edges", edges), ("vertices", self.vertices)):
            (folder / name).mkdir(parents=True, exist_ok=True)
            pq.write_table(table, folder / name / "dealt.parquet", row_group_size=ROWS_A_GROUP)


def read_jobs(file):
    return [json.loads(line) for line in file.read_text().splitlines()]


def write_jobs(file, jobs):
    file.write_text("".join(json.dumps(job) + "\n" for job in jobs))


def with_new_sources(graph, jobs):
    """The jobs with sources from `graph`. A job that repeated another still does."""
    drawn = {}
    for job in jobs:
        if "sources" in job:
            work = json.dumps({**job, "name": None, "user": None})
            sources = drawn.setdefault(work, graph.sources_with_edges(job, len(job["sources"])))
            job = {**job, "sources": sources}
        yield job


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("edges")
    parser.add_argument("out", type=Path)
    parser.add_argument("--undirected", action="store_true", help="write every edge both ways")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--binary", default="target/release/phantom")
    args = parser.parse_args()
    if args.out.exists():
        parser.error(f"{args.out} exists; name a new folder")
    read = duckdb.read_parquet if args.edges.endswith(".parquet") else duckdb.read_csv
    ends = read(args.edges).select("#1::BIGINT AS src, #2::BIGINT AS dst").fetchnumpy()
    ids, positions = np.unique(np.concatenate([ends["src"], ends["dst"]]), return_inverse=True)
    src, dst = np.split(positions, 2)
    if args.undirected:
        src, dst = np.concatenate([src, dst]), np.concatenate([dst, src])
    graph = DealtGraph(args.binary, ids, src, dst, args.seed)
    graph.write_tables(args.out)
    for name, jobs in graph.nights.items():
        write_jobs(args.out / name, with_new_sources(graph, jobs))
    print(f"Wrote {len(ids):,} vertices, {len(src):,} edges and two nights to {args.out}.")


if __name__ == "__main__":
    main()
