"""Follows the jobs and the cluster's status all through a run, and records each change."""

import threading
import time

from .client import until
from .copies import CopyFinder
from .record import is_hostile


class Watchers:
    def __init__(self, copies: CopyFinder, stopped: threading.Event):
        self.copies = copies
        self.client = copies.client
        self.record = copies.record
        self.tasks = [self._watch_jobs, self._watch_status, self._name_outputs]
        """Each needs a thread, and ends once `stopped` is set."""
        self._stopped = stopped
        self._done: list[dict] = []

    def _watch_jobs(self):
        """Records each change in the list of jobs, which is how checkpoints and resumptions are seen."""
        before: dict = {}
        while not self._stopped.wait(0.15):
            start = time.time()
            if (jobs := self.client.ask("/v1/jobs")) is not None:
                jobs = [job for job in jobs if not is_hostile(job)]
                now = {job["name"]: job | {"superstep": None} for job in jobs}
                changed = [job for job in jobs if before.get(job["name"]) != now[job["name"]]]
                self.record.write("watch", start=start, reply=changed, gone=list(before.keys() - now.keys()))
                self._done = [job for job in jobs if job["state"] == "done"]
                before = now

    def _name_outputs(self):
        """A result that is called lost is excused only by its own copies, so the checker needs its name."""
        while not self._stopped.wait(0.15):
            for job in self._done:
                if not self._stopped.is_set():
                    self.copies.name_output(job)

    def _watch_status(self):
        while not self._stopped.wait(0.3):
            start = time.time()
            status = until("status", lambda: self.client.ask("/v1/status"))
            nodes = status["nodes"]
            self.copies.learn_nodes(status)
            self.record.write(
                "status",
                start=start,
                down=sorted({node["machine"] for node in nodes if node["state"] != "up"}),
                slow={node["machine"]: node["slow"] for node in nodes if node.get("slow")},
                left_out=sorted(node["id"] for node in nodes if node.get("left_out")),
                under_replicated=status["under_replicated"],
                epoch=status["epoch"],
                leader=[each["id"] for each in status["coordinators"] if each["leader"]],
            )
