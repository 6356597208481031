"""The head: it runs the night, collects what the machines say, and removes checked results."""

import json
import socket
import subprocess
import threading
import time
from collections import defaultdict
from contextlib import suppress

from ..night import GRAPH
from .figures import Figures, verdicts
from .plan import flags

ENDED = ("done", "failed", "cancelled")
POLL_SECONDS = 1
PROGRESS_EVERY = 10


class Head:
    def __init__(self, plan, batch):
        self.plan = plan
        self.args = plan.args
        self.client = plan.client
        self.batch = batch
        self.deadline = time.time() + self.args.give_up
        self.lines = []
        self.heard = defaultdict(list)
        self.latest_samples = {}
        self.record = {"machines": plan.machines, "nodes": plan.nodes, "slices": plan.slices}
        self.record |= {"jobs": {}, "reports": {}, "removed": [], "progress": []}
        self.record |= {"errors": [], "unanswered": []}

    def start(self):
        """The other machines wait for the port to open, so the head's coordinator is the one that leads."""
        while not self.is_leader_up():
            self.pause()
        listener = socket.create_server(("0.0.0.0", self.plan.figures_port), backlog=self.plan.machines)
        threading.Thread(target=self.lead, args=(listener,), daemon=True).start()

    def is_leader_up(self):
        with suppress(RuntimeError):
            return self.client.ask("status")

    def pause(self):
        if time.time() > self.deadline:
            raise RuntimeError("the night has taken too long")
        time.sleep(POLL_SECONDS)

    def lead(self, listener):
        try:
            listener.settimeout(self.args.give_up)
            while len(self.lines) < self.plan.machines:
                self.lines.append(listener.accept()[0])
                threading.Thread(target=self.listen, args=(self.lines[-1],), daemon=True).start()
            while sum(node["state"] == "up" for node in self.client.ask("status")["nodes"]) < self.plan.nodes:
                self.pause()
            self.client.found_cluster()
            self.run_night()
        except (RuntimeError, OSError, subprocess.TimeoutExpired) as error:
            self.record["errors"].append(str(error))
        finally:
            for line in self.lines:
                with suppress(OSError):
                    line.shutdown(socket.SHUT_RDWR)

    def listen(self, line):
        with suppress(OSError):
            for text in line.makefile():
                message = json.loads(text)
                self.heard[message["kind"]].append(message)
                if message["kind"] == "sample":
                    self.latest_samples[message["rank"]] = message

    def run_night(self):
        record = self.record
        # The default could fail a busy user's jobs as the disks fill. Here `make_room` keeps them free.
        self.client.ask("quota", "set", "stored_bytes=1000TiB")
        record["start"] = time.time()
        threading.Thread(target=self.load, daemon=True).start()
        submit = ["submit", GRAPH, self.batch, *flags(await_load="1m", groups=self.args.groups)]
        batch = self.client.ask(*submit)["id"]
        while not self.is_over() and not record["errors"]:
            try:
                self.pause()
            except RuntimeError as error:
                record["errors"].append(str(error))
            self.look_at_the_night()
        record["checked_at"] = time.time()
        if "graph" not in record:
            return
        for name, job in record["jobs"].items():
            if job["state"] == "done" and name not in record["reports"]:
                self.keep_report(job)
        record["report"] = self.client.ask("report", "--batch", batch)
        record["estimate"] = self.client.ask(
            "estimate", GRAPH, "--nodes", self.plan.nodes, "--jobs", self.batch
        )
        record["failures"] = {node["id"]: node["failures"] for node in self.client.ask("status")["nodes"]}
        # A last sample from every machine.
        time.sleep(2 * POLL_SECONDS)

    def look_at_the_night(self) -> None:
        """A night goes on while no leader answers, so that is recorded and does not end it."""
        try:
            self.record["jobs"] |= {job["name"]: {**job, "spec": None} for job in self.client.ask("jobs")}
            self.note_progress()
            self.make_room()
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            self.record["unanswered"].append({"time": time.time(), "error": str(error)})
            print(f"no answer: {error}", flush=True)

    def load(self):
        try:
            graph = self.client.ask(
                "load", GRAPH, "--mirroring", self.args.mirroring, *self.plan.graph_flags()
            )
            self.record |= {"graph": graph, "loaded_at": time.time()}
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            self.record["errors"].append(str(error))

    def ended(self):
        return sum(job["state"] in ENDED for job in self.record["jobs"].values())

    def is_over(self):
        are_checked = len(self.heard["checker"]) == len(self.plan.checkers)
        return self.ended() == self.args.jobs and "graph" in self.record and are_checked

    def right_answers(self):
        return [name for name, error in verdicts(self.heard["tally"], self.plan.slices).items() if not error]

    def least_free(self):
        samples = [sample for rank, sample in list(self.latest_samples.items()) if rank != self.plan.lost]
        return min((sample["disk_free"] for sample in samples), default=float("inf"))

    def note_progress(self):
        status = self.client.ask("status")
        progress = {
            "second": round(time.time() - self.record["start"]),
            "loaded": "graph" in self.record,
            "ended": self.ended(),
            "right": len(self.right_answers()),
            "up": sum(node["state"] == "up" for node in status["nodes"]),
            "slow": sorted({node["machine"] for node in status["nodes"] if node["slow"]}),
            "under_replicated": status["under_replicated"],
            "expected_finish": status["expected_finish"],
            "least_free_gb": round(self.least_free() / 1e9, 1),
        }
        if len(self.record["progress"]) % PROGRESS_EVERY == 0:
            print(json.dumps(progress), flush=True)
        self.record["progress"].append(progress)

    def make_room(self):
        """Reports go with their jobs, so results stay while they can, and one is kept for the batch's."""
        if self.least_free() >= self.args.spare_gb * 1e9:
            return
        right = self.right_answers()
        jobs = [job for name, job in self.record["jobs"].items() if name in right and job["state"] == "done"]
        jobs = [
            job
            for job in sorted(jobs, key=lambda job: job["rows"])[1:]
            if job["id"] not in self.record["removed"]
        ]
        for job in jobs:
            self.keep_report(job)
        if jobs:
            self.client.ask("rm", *(job["id"] for job in jobs))
            self.record["removed"] += [job["id"] for job in jobs]

    def keep_report(self, job):
        self.record["reports"][job["name"]] = {**self.client.ask("report", job["id"]), "timeline": None}

    def conclude(self):
        """Saves the record, prints the figures, and says whether the night was whole and right."""
        log = (self.args.out / "coordinator.log").read_text().splitlines()
        passes = [json.loads(line) for line in log if "a pass has ended" in line]
        record: dict = self.record | {"heard": self.heard, "passes": passes}
        record["errors"] += [
            f"machine {end['rank']}: {end['error']}" for end in self.heard["checker"] if end["error"]
        ]
        found = verdicts(self.heard["tally"], self.plan.slices)
        for name, job in record["jobs"].items():
            error = found.get(name, "it was not checked") if self.plan.slices else None
            if error or job["state"] != "done":
                record["errors"].append(f"{name} is {job['state']}: {job['error'] or error}")
        (self.args.out / "large.json").write_text(json.dumps(record))
        if "failures" in record:
            Figures(record).print()
        print(*record["errors"][:20], sep="\n")
        return not record["errors"]
