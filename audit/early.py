"""A batch that is submitted while its snapshot loads, as a user's habit and as the aim of faults."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from .client import STUCK_SECONDS, Stuck, error_kind
from .inputs import Dataset

MIRRORING = ["partial", "partial", "partial", "none", "full", "full-records"]


class EarlyBatch:
    def __init__(self, workload, random: Random, dataset: Dataset):
        self.workload = workload
        self.client = workload.client
        self.random = random
        self.dataset = dataset
        self.graph = workload.new_name("g")
        # A user who has nothing else running need not wait for a turn.
        jobs = [job | {"user": self.graph} for job in _draw_jobs(self.dataset, random)]
        self.batch = workload.draft(self.graph, jobs, workload.draw_flags(random))
        self.batch.flags += ["--await-load", f"{STUCK_SECONDS // 2}s"]
        self.has_started = False
        self.first_done: dict | None = None
        self.columns: list = []
        self.has_news = threading.Event()
        """Set once a job is done, or none will be."""

    def run(self):
        """Loads, submits, watches until a job is done, and downloads everything."""
        try:
            with ThreadPoolExecutor(1) as pool:
                # Copies of the padded records would not fit in the memory that some audits give.
                mirroring = self.random.choice(MIRRORING[:-1] if self.dataset.name == "padded" else MIRRORING)
                load = pool.submit(self.workload.load, self.graph, self.dataset, mirroring)
                time.sleep(self.random.choice([0, 0, 0, 0.2]))
                if jobs := self.workload.submit(self.batch):
                    self._watch(jobs)
                load.result()
        finally:
            self.has_news.set()
        self.workload.see_through(self.batch, self.random)

    def await_progress(self, progress: float):
        """Returns once the load is so far, from 0 to 1, or a job has started."""
        while not self.has_started and not self.has_news.is_set():
            loads = self.client.ask("/v1/loads") or []
            if any(load["name"] == self.graph and load["progress"] >= progress for load in loads):
                return
            time.sleep(0.005)

    def remove_snapshot(self):
        if any(graph["name"] == self.graph for graph in self.client.run("graphs")):
            self.client.run("rm", "--graph", self.graph, graph=self.graph)

    def _watch(self, jobs: list[dict]):
        if self.random.random() < 0.2 and not any(job.get("uses") for job in jobs):
            job = self.random.choice(jobs)
            self.client.run("cancel", job["id"], job=job["name"])
        deadline = time.monotonic() + STUCK_SECONDS
        before = None
        while time.monotonic() < deadline:
            time.sleep(0.01)
            start = time.time()
            # The jobs are asked about first, so that the snapshot has had longer than they have.
            batch = self.client.ask(f"/v1/batches/{self.batch.id}")
            graphs = self.client.ask("/v1/graphs")
            if batch is None or graphs is None or error_kind(batch):
                continue
            jobs = batch["jobs"]
            graph = next((graph for graph in graphs if graph["name"] == self.graph), None)
            look = {
                "is_loaded": graph is not None,
                "running": [job["name"] for job in jobs if job["state"] == "running"],
                "saved": [job["name"] for job in jobs if job["checkpointed_superstep"]],
                "done": [job["name"] for job in jobs if job["state"] == "done"],
            }
            if look != before:
                self.workload.record.write("early", start=start, key=self.batch.key, **look)
                before = look
            self.has_started |= bool(look["running"])
            if look["done"] and graph:
                self.first_done = next(job for job in jobs if job["state"] == "done")
                self.columns = [column["name"] for column in graph["columns"]]
                self.has_news.set()
                self.workload.copies.find_in_snapshot(self.first_done, self.columns, self.random)
                return
            if all(job["ended_at"] for job in jobs):
                return
            if self.random.random() < 0.3:
                self._ask_for_reports(jobs)
        raise Stuck(f"a job of {self.batch.key}, which was submitted while its snapshot loaded")

    def _ask_for_reports(self, jobs: list[dict]):
        """Only because a leader must survive that, on a snapshot that does not exist yet."""
        self.client.ask(f"/v1/batches/{self.batch.id}/report")
        self.client.ask(f"/v1/jobs/{self.random.choice(jobs)['id']}/report")


def _draw_jobs(dataset: Dataset, random: Random) -> list[dict]:
    """The first job names no column, and so can start as soon as the topology is stored.

    One that names a narrow column makes the load leave the padding until last.
    """
    match random.randrange(4):
        case 0:
            return dataset.draw_chain(random)
        case 1:
            others = random.sample(dataset.night, 30)
        case _:
            others = [*dataset.draw_jobs(random), dataset.draw_sum(random)]
    first = {"algorithm": "pagerank", "damping": 0.99, "iterations": random.choice([1, 5, 60])}
    if dataset.name == "padded":
        others.append({"algorithm": "cc", "where": "risk > 0.3"})
    return [first, *others]
