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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

NIGHTS = ("jobs.jsonl", "jobs-distinct.jsonl")
SAMPLED_EDGES = 1 << 16
ROWS_A_GROUP = 1 << 18
FILES_A_TABLE = 8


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
        busiest_first = np.argsort(self.random.random(len(ids)) - degrees)
        rows = np.empty_like(busiest_first)
        rows[busiest_first] = np.arange(len(ids))
        with ThreadPoolExecutor() as pool:
            columns = pool.map(lambda column: column.take(rows), properties.columns)
            self.vertices = pa.table([ids, *columns], ["id", *properties.column_names])
        numbered = self.vertices.append_column("position", pa.array(np.arange(len(ids))))
        # DuckDB gives each batch to one thread.
        self.numbered = duckdb.from_arrow(pa.Table.from_batches(numbered.to_batches(ROWS_A_GROUP)))
        self.passing_by_filter = {}

    def passing(self, job):
        """Whether each vertex passes the job's filter."""
        where = job.get("where", "true")
        if where not in self.passing_by_filter:
            # DuckDB may return the rows in any order, and does for a long IN list.
            positions = self.numbered.filter(where).select("position").fetchnumpy()["position"]
            self.passing_by_filter[where] = np.zeros(len(self.ids), bool)
            self.passing_by_filter[where][positions] = True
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
        def write_files(number):
            src, dst = (np.array_split(ends, FILES_A_TABLE)[number] for ends in (self.src, self.dst))
            edges = pa.table({"src": self.ids[src], "dst": self.ids[dst]})
            rows = -(-len(self.ids) // FILES_A_TABLE)
            for name, table in (("edges", edges), ("vertices", self.vertices.slice(number * rows, rows))):
                (folder / name).mkdir(parents=True, exist_ok=True)
                pq.write_table(table, folder / name / f"dealt-{number}.parquet", row_group_size=ROWS_A_GROUP)

        with ThreadPoolExecutor() as pool:
            list(pool.map(write_files, range(FILES_A_TABLE)))


def read_jobs(file):
    return [json.loads(line) for line in file.read_text().splitlines()]


def write_jobs(file, jobs):
    file.write_text("".join(json.dumps(job) + "\n" for job in jobs))


def with_new_sources(graph, jobs):
    """The jobs with sources from `graph`. A job that repeated another still does."""
    drawn: dict = {}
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
