"""The record: everything that clients sent and received, and every fault, one JSON object a line.

It is all that the checker sees. Downloaded results are kept beside it, named by their SHA-256.
"""

import hashlib
import json
import shutil
import threading
import time
from collections import Counter
from pathlib import Path

HOSTILE = "mallory"
"""How the name of every hostile user begins. No promise is made about how their jobs end."""


def is_hostile(job: dict) -> bool:
    return (job.get("user") or "").startswith(HOSTILE)


class Record:
    def __init__(self, folder: Path):
        self.folder = folder
        (folder / "results").mkdir(parents=True, exist_ok=True)
        self._file = open(folder / "record.jsonl", "a", buffering=1)
        self._written = threading.Condition()
        self._counts: Counter = Counter()

    def write(self, event: str, **fields):
        """Appends an event. One that took time gives its `start`; its `end` is now."""
        with self._written:
            now = time.time()
            self._file.write(json.dumps({"event": event, "start": now, "end": now, **fields}) + "\n")
            self._counts[event] += 1
            self._written.notify_all()

    def await_next(self, event: str, seconds: float):
        """Returns as soon as another such event is written, so that a fault can be aimed at it."""
        with self._written:
            count = self._counts[event]
            self._written.wait_for(lambda: self._counts[event] > count, seconds)

    def keep(self, download: Path) -> dict[str, str]:
        """Takes over whatever a download left in a folder, and returns each file's digest by its path."""
        digests = {}
        for file in [path for path in download.rglob("*") if path.is_file()]:
            digest = hashlib.sha256(file.read_bytes()).hexdigest()
            digests[str(file.relative_to(download))] = digest
            shutil.move(file, self.folder / "results" / digest)
        shutil.rmtree(download, ignore_errors=True)
        return digests


def read(folder: Path) -> list[dict]:
    with open(folder / "record.jsonl") as lines:
        return sorted(map(json.loads, lines), key=lambda event: event["end"])
