"""The record, indexed for the checker."""

import hashlib
import math
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from .. import record
from ..client import error_kind
from .evidence import Evidence

ENDED = {"done", "failed", "cancelled"}
MARKER = "_SUCCESS"
"""The file that says that a download is complete."""
EMPTY = hashlib.sha256().hexdigest()
"""The digest of an empty file."""
CHANGES = {"add_machine", "drain_node"}
"""Not faults, though recorded among them: no machine is out, so they excuse nothing."""


@dataclass
class Sighting:
    """What one reply said of one job."""

    start: float
    end: float
    job: dict


@dataclass
class Download:
    call: dict
    job: str
    digest: str


class History:
    def __init__(self, binary: Path, folder: Path):
        self.binary = binary
        self.folder = folder
        self._events = defaultdict(list)
        for event in record.read(folder):
            self._events[event["event"]].append(event)
        self.overwhelmed_at = min((event["start"] for event in self.all("overwhelmed")), default=math.inf)
        self.dataset_of = {event["graph"]: event["dataset"] for event in self.all("loading")}
        self.batches = {batch["key"]: batch for batch in self.all("batch")}
        self.asked = {job["name"]: job for batch in self.batches.values() for job in batch["jobs"]}
        self.sightings: dict[str, list[Sighting]] = defaultdict(list)
        for call in self.all("submit", "post", "watch", "jobs", "cancel", "rerun"):
            for job in jobs_in(call):
                self.sightings[job["name"]].append(Sighting(call["start"], call["end"], job))
        self.downloads = [
            Download(call, call.get("job") or path.split("/")[0], digest)
            for call in self.all("submit", "result")
            for path, digest in results_in(call).items()
        ]
        self.first_download = {download.job: download.digest for download in reversed(self.downloads)}
        self._name_of = {seen[0].job["id"]: name for name, seen in self.sightings.items()}
        self._first: dict = {}
        for call in self.all("rm", "cancel", "rerun"):
            subject = call.get("job") or call.get("key") or call["graph"]
            self._first.setdefault((call["event"], subject), call["start"])
        self.faults = [fault for fault in self.all("fault") if fault["kind"] not in CHANGES]
        self.changes = [fault for fault in self.all("fault") if fault["kind"] in CHANGES]
        self.attacks = [fault for fault in self.faults if not fault["machines"]]
        """What users and strangers did to sound machines. It excuses nothing."""
        self._troubles = [(fault, self._mended_at(fault)) for fault in self.faults if fault["machines"]]
        self.evidence = Evidence(self)

    def all(self, *kinds: str) -> list[dict]:
        return sorted((event for kind in kinds for event in self._events[kind]), key=lambda e: e["end"])

    def batch_of(self, job: str) -> dict:
        return self.batches[job.split("-")[0]]

    def dataset_asked(self, job: str) -> str:
        return self.dataset_of[self.batch_of(job)["graph"]]

    def id_of(self, job: str) -> int:
        return self.sightings[job][0].job["id"]

    def used_by(self, job: str) -> dict[str, str]:
        """The name of each job whose result it uses, by alias."""
        uses = self.asked[job].get("uses", {})
        return {alias: self._name_of.get(used, used) for alias, used in uses.items()}

    def first(self, command: str, subject: str) -> float:
        """When that was first asked for a job, a batch or a snapshot; infinity if it never was."""
        return self._first.get((command, subject), math.inf)

    def faults_between(self, start: float, end: float) -> list[dict]:
        """The faults that were in force, or whose harm was not yet seen to be repaired."""
        return [fault for fault, mended in self._troubles if fault["start"] <= end and start <= mended]

    def host_between(self, start: float, end: float) -> str:
        """How busy the host was, for the reader of a breach."""
        looks = [look for look in self._events["host"] if look["start"] <= end and start <= look["end"]]
        late = max((look["late"] for look in looks), default=0)
        runnable = max((look["runnable"] for look in looks), default=0)
        return f"the host had up to {runnable} runnable threads, and the audit woke up to {late} s late"

    def _mended_at(self, fault: dict) -> float:
        whole = (s for s in self._events["status"] if not s["down"] and not s["under_replicated"])
        return next((status["end"] for status in whole if status["start"] > fault["end"]), math.inf)


def results_in(call: dict) -> dict[str, str]:
    """The digest of each file that a download left, by its path, without the markers."""
    # A `submit` that ends before its batch leaves the notes of what it awaited, which are empty.
    files = call.get("files", {}).items()
    files = {path: digest for path, digest in files if not (path.startswith(".awaited-") and digest == EMPTY)}
    return {path: digest for path, digest in files.items() if Path(path).name != MARKER}


def jobs_in(call: dict) -> list[dict]:
    """The honest users' jobs in a reply."""
    reply = call["reply"]
    if reply is None or error_kind(reply):
        return []
    jobs = reply["jobs"] if isinstance(reply, dict) else reply
    return [job for job in jobs if not record.is_hostile(job)]
