"""Looks for the copies of an output on the nodes themselves, rather than believe the coordinator."""

import hashlib
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain
from random import Random

from .client import Client, until
from .record import is_hostile
from .testbed.process import Process
from .testbed.stock import Shard

SEARCHES_AT_ONCE = 8


class CopyFinder:
    def __init__(self, client: Client, nodes_with: Callable[[Shard], list[Process]]):
        self.client = client
        self._nodes_with = nodes_with
        """Has the record brought up to date with the disks, if they can be read, and says which have it."""
        self.record = client.record
        self.retired: set[str] = set()
        """The URLs of nodes that have been drained."""
        self._nodes: dict[str, dict] = {}
        """As `status` last listed each, by its id."""
        self._named: set[str] = set()

    def learn_nodes(self, status: dict):
        known = self._nodes | nodes_by_id(status)
        self._nodes = {id: node for id, node in known.items() if node["url"] not in self.retired}

    def find_latest(self, jobs: list[dict], random: Random):
        """Looks for one part of the result that was acknowledged last: its output, and its ids."""
        done = [job for job in jobs if job["state"] == "done"]
        if not done:
            return
        start = time.time()
        job = max(done, key=lambda job: job["ended_at"])
        self.record.write("acknowledged", job=job["name"])
        if manifest := self._manifest(job):
            part = random.choice(manifest["parts"])
            for blob in (part["output"], part["keys"]):
                self._search(job, blob, start)

    def find_in_snapshot(self, job: dict, columns: list[str], random: Random):
        """Looks for a few pieces of the snapshot that a job is done on."""
        start = time.time()
        blobs = self.blobs_of_snapshot(job, columns)
        for blob in random.sample(blobs, min(len(blobs), 3)):
            self._search(job, blob, start)

    def blobs_of_snapshot(self, job: dict, columns: list[str]) -> list[dict]:
        """Its keys and the chunks of these columns. Clients are never told where its edges are."""
        query = f"?with={','.join(columns)}" if columns else ""
        manifest = self.client.ask(f"/v1/jobs/{job['id']}/result{query}") or {"parts": []}
        return [blob for part in manifest["parts"] for blob in chain([part["keys"]], *part["with"])]

    def find_every_part(self, job: dict, without: list[str]):
        """Looks for all parts of an output, on every node but those at these URLs."""
        self._find_all(job, self.parts(job), without)

    def find_all_ids(self, job: dict, without: list[str]) -> None:
        """The same for the ids that the output is read with."""
        self._find_all(job, self.blobs_of_snapshot(job, []), without)

    def _find_all(self, job: dict, blobs: list[dict], without: list[str]) -> None:
        with ThreadPoolExecutor(SEARCHES_AT_ONCE) as pool:
            list(pool.map(lambda blob: self._search(job, blob, time.time(), without), blobs))

    def parts(self, job: dict) -> list[dict]:
        manifest = until(f"the manifest of {job['name']}", lambda: self._manifest(job))
        return [part["output"] for part in manifest["parts"]]

    def fetch(self, url: str, blob: dict, seconds: float) -> dict:
        status, body = self.client.request(url, f"/v1/blobs/{blob['name']}", seconds=seconds)
        return {"status": status, "digest": hashlib.sha256(body).hexdigest()[:16] if status == 200 else None}

    def name_output(self, job: dict) -> bool:
        """Records which objects on the disks a job's result is made of, if the leader will say."""
        if job["name"] not in self._named and (manifest := self._manifest(job)):
            part = manifest["parts"][0]
            self.record.write(
                "manifest", job=job["name"], output=object_of(part["output"]), ids=object_of(part["keys"])
            )
            self._named.add(job["name"])
        return job["name"] in self._named

    def name_outputs(self, jobs: list[dict]):
        """Waits until every result has been named. Once it is removed, nothing says which copies were its."""
        for job in jobs:
            if job["state"] == "done" and not is_hostile(job):
                until(f"the manifest of {job['name']}", partial(self.name_output, job))

    def _manifest(self, job: dict) -> dict | None:
        return self.client.ask(f"/v1/jobs/{job['id']}/result")

    def _search(self, job: dict, blob: dict, start: float, without=()):
        nodes = self._nodes
        if not {node["url"] for node in nodes.values()} >= set(blob["holders"]):  # One has only just joined.
            nodes = nodes | nodes_by_id(until("status", lambda: self.client.ask("/v1/status")))
        search = {"start": start, "job": job["name"], "blob": unsigned(blob), "answers": []}
        answers = search["answers"]
        # The named holders go first: a copy that is moving arrives before it leaves.
        for node in sorted(nodes.values(), key=lambda node: node["url"] not in blob["holders"]):
            if node["url"] not in without:
                answers.append(self._ask(node["id"], node["machine"], node["url"], blob, seconds=0.5))
            if len({answer["machine"] for answer in answers if answer["digest"]}) == 2:
                self.record.write("copies", **search)
                return
        holders = self._nodes_with(shard_of(unsigned(blob)))
        end = time.time()
        # A copy may have moved to a node that had been asked already, or to one that was not known yet.
        settled = {answer["node"] for answer in answers if answer["status"] != 404}
        again = [node for node in holders if node.name not in settled and node.url not in without]
        late_answers = [self._ask(node.name, node.machine, node.url, blob, seconds=5) for node in again]
        self.record.write("copies", end=end, late_answers=late_answers, **search)

    def _ask(self, node: str, machine: str, url: str, blob: dict, seconds: float) -> dict:
        answer = self.fetch(url, blob, seconds)
        is_named = url in blob["holders"]
        return {"node": node, "machine": machine, "is_named": is_named, "end": time.time(), **answer}


def unsigned(blob: dict) -> str:
    return blob["name"].split("~")[0]


def object_of(blob: dict) -> str:
    return unsigned(blob).rsplit("-", 2)[0]


def shard_of(blob: str) -> Shard:
    name, shard, _ = blob.rsplit("-", 2)
    return name, int(shard)


def nodes_by_id(status: dict) -> dict[str, dict]:
    return {node["id"]: node for node in status["nodes"]}
