"""One night's settings, and the client that times it."""

import json
import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

GRAPH = "night"
# A night that takes longer than this has hung.
LONGEST_COMMAND = 1800


@dataclass
class Night:
    text: str
    build: str
    model: str
    edges: str
    machines: str | None = None
    memory: str | None = None
    groups: str | None = None
    searches: str | None = None
    jobs: str | None = None
    lose: str | None = None
    early: str | None = None

    @classmethod
    def parse(cls, text):
        build, model, edges, *settings = text.split(":")
        return cls(text, build, model, edges, **dict(setting.split("=") for setting in settings))

    @property
    def graph(self):
        return f"{self.model}-{self.edges}"


class Client:
    def __init__(self, binary, url, credentials):
        self.binary = binary
        self.environment = {
            **os.environ,
            "PHANTOM_CLUSTER": url,
            "PHANTOM_TOKEN_FILE": str(credentials / "token"),
        }

    def ask(self, *words):
        command = [self.binary, *map(str, words), "--json"]
        reply = subprocess.run(
            command, capture_output=True, text=True, env=self.environment, timeout=LONGEST_COMMAND
        )
        if reply.returncode != 0:
            raise RuntimeError(f"{' '.join(command)}: {reply.stderr[-1000:]}")
        return json.loads(reply.stdout)

    def time(self, *words):
        """When a command began and ended, in seconds since 1970."""
        start = time.time()
        self.ask(*words)
        return [start, time.time()]

    def wait_for(self, nodes):
        deadline = time.time() + LONGEST_COMMAND
        while sum(node["state"] == "up" for node in self.ask("status")["nodes"]) < nodes:
            if time.time() > deadline:
                raise RuntimeError(f"fewer than {nodes} nodes came up")
            time.sleep(0.2)

    def found_cluster(self) -> None:
        """Earlier builds lack the command, and do not ask for it."""
        if "catalogue init" in (self.ask("status").get("waiting") or ""):
            self.ask("catalogue", "init")

    def load(self, graph):
        return {
            "load": self.time("load", GRAPH, "--edges", graph / "edges", "--vertices", graph / "vertices")
        }

    def run_night(self, night, graph, scratch):
        """Loads a graph and runs its batch. The batch's time is what follows the load."""
        jobs = read_jobs(graph / "jobs.jsonl")[: int(night.jobs) if night.jobs else None]
        batch = scratch / "jobs.jsonl"
        batch.write_text("".join(json.dumps(job) + "\n" for job in jobs))
        submit = ["submit", GRAPH, batch, "--wait", *(["--groups", night.groups] if night.groups else [])]
        is_early = night.early != "0" and self.can_submit_early()
        night_is_over = threading.Event()
        with ThreadPoolExecutor() as clients:
            early = clients.submit(self.time, *submit, "--await-load", "1m") if is_early else None
            record = self.load(graph) | {"jobs": len(jobs), "early": is_early}
            searches = (
                clients.submit(self.time_searches, jobs, scratch, night_is_over) if night.searches else None
            )
            try:
                _, end = early.result() if early else self.time(*submit)
            finally:
                night_is_over.set()
            record["batch"] = [record["load"][1], end]
            record["searches"] = searches.result() if searches else []
        first = next(job for job in self.ask("jobs") if job["name"] == jobs[0]["name"])
        record["report"] = self.ask("report", "--batch", first["batch"])
        record["slow"] = {
            node["id"]: node["slow"] for node in self.ask("status")["nodes"] if node.get("slow")
        }
        return record

    def can_submit_early(self):
        return "--await-load" in subprocess.check_output([self.binary, "submit", "--help"], text=True)

    def time_searches(self, jobs, scratch, night_is_over):
        """Submits one 2-hop search after another, as an analyst would in the middle of the night."""
        sources = [source for job in jobs for source in job.get("sources", [])]
        file = scratch / "search.jsonl"
        seconds: list = []
        while not night_is_over.wait(0.2):
            source = sources[len(seconds) % len(sources)]
            search = {"name": "now", "user": "awake", "algorithm": "bfs", "sources": [source], "max_depth": 2}
            file.write_text(json.dumps(search))
            start, end = self.time("submit", GRAPH, file, "--wait")
            seconds.append(end - start)
        return seconds

    def download_sample(self, batch, count, seed, folder):
        ids = {job["name"]: job["id"] for job in self.ask("jobs")}
        jobs = read_jobs(batch)
        sample = random.Random(seed).sample(jobs, min(count, len(jobs)))
        folder.mkdir(parents=True)
        with ThreadPoolExecutor(4) as pool:
            list(
                pool.map(
                    lambda job: self.ask(
                        "result", ids[job["name"]], "--out", folder / job["name"], "--replace"
                    ),
                    sample,
                )
            )
        (folder / "sample.jsonl").write_text("".join(json.dumps(job) + "\n" for job in sample))


def read_jobs(batch):
    return [json.loads(line) for line in batch.read_text().splitlines()]
