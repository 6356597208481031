"""Phantom, driven through its command line as a user would."""

import json
import tempfile
from pathlib import Path
from statistics import median

from .meter import Meter
from .work import CORE, PAGERANK_ITERATIONS, execute

SNAPSHOT = "graph500"
# The reference needs seconds for each distinct job, so it checks one in this many.
VERIFY_EVERY = 10


class Phantom:
    def __init__(self, binary, graph, options):
        self.binary = binary
        self.graph = graph
        self.options = options
        self.verified = set()
        self.alone: dict[str, dict] = {
            "bfs": {"algorithm": "bfs", "sources": [graph.hub]},
            "cc": {"algorithm": "cc"},
            "pagerank": {"algorithm": "pagerank", "iterations": PAGERANK_ITERATIONS},
            "kcore": {"algorithm": "kcore", "k": CORE},
            "cores": {"algorithm": "kcore"},
            "betweenness": {"algorithm": "betweenness", "sources": [graph.hub]},
        }

    def measure(self, shape, works):
        if not works:
            return
        with tempfile.TemporaryDirectory(dir=self.options.scratch) as folder:
            cluster = Cluster(self.binary, Path(folder))
            try:
                cluster.up(shape)
                figures, samples = self.run(cluster, works)
                if samples and not self.options.no_verify and shape not in self.verified:
                    cluster.verify(self.graph.parquet(), samples)
                    self.verified.add(shape)
            finally:
                cluster.down()
        for work, its_figures in figures.items():
            yield work, {**its_figures, "verified": shape in self.verified}

    def run(self, cluster, works):
        """Returns the figures of each work, and the jobs whose answers should be checked."""
        edges = self.graph.parquet()
        with Meter() as load:
            cluster.ask("load", SNAPSHOT, "--edges", edges)
        figures, samples = {}, []
        for work in works:
            if work == "load":
                figures[work] = {"seconds": load.seconds, "bytes": load.bytes, **load.figures()}
            elif work == "distinct":
                jobs = [
                    {"name": f"{algorithm}-from-{source}", "algorithm": algorithm, "sources": [source]}
                    for algorithm, sources in self.graph.distinct.items()
                    for source in sources
                ]
                meter = cluster.submit(jobs, "--groups", "1")
                figures[work] = {"seconds": meter.seconds, "bytes": meter.bytes, **meter.figures(load)}
                samples += jobs[::VERIFY_EVERY]
            else:
                repeats = self.options.repeats
                jobs = [{"name": f"{work}-{i}", **self.alone[work]} for i in range(repeats)]
                meter = cluster.submit(jobs, "--no-sharing")
                reports = [cluster.report(job) for job in jobs]
                each = [report["compute_seconds"] for report in reports]
                figures[work] = {
                    "seconds": median(each),
                    "each": each,
                    "seconds_to_durable": meter.seconds / repeats,
                    "bytes": meter.bytes / repeats,
                    "work_message_bytes": reports[-1]["bytes_sent"],
                    **meter.figures(load),
                }
                samples.append(jobs[-1])
        return figures, samples


class Cluster:
    """A local cluster in a folder of its own."""

    def __init__(self, binary, folder):
        self.binary = binary
        self.folder = folder
        self.dir = folder / "cluster"

    def up(self, shape):
        size = ["--nodes", shape.processes, "--threads", shape.threads]
        execute([self.binary, "up", "--dir", self.dir, *size])

    def down(self):
        execute([self.binary, "down", "--dir", self.dir])

    def ask(self, *words):
        output, _ = execute([self.binary, *words, "--cluster", self.dir, "--json"])
        return json.loads(output)

    def batch_file(self, jobs):
        path = self.folder / "jobs.jsonl"
        path.write_text("".join(json.dumps(job) + "\n" for job in jobs))
        return path

    def submit(self, jobs, *flags):
        """Returns what the jobs used, from submission until all are stored on two machines."""
        batch = self.batch_file(jobs)
        with Meter() as meter:
            self.ask("submit", SNAPSHOT, batch, "--wait", *flags)
        self.ids = {job["name"]: job["id"] for job in self.ask("jobs")}
        return meter

    def report(self, job):
        return self.ask("report", self.ids[job["name"]])

    def verify(self, edges, jobs):
        results = self.folder / "results"
        for job in jobs:
            self.ask("result", self.ids[job["name"]], "--out", results / job["name"], "--replace")
        execute([self.binary, "verify", self.batch_file(jobs), "--edges", edges, "--results", results])
