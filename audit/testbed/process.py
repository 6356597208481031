"""A supervised process. What the kernel and its log say of it goes into the record: exits, panics, memory.

So does each time that it was away, which is to say dead or stopped.
"""

import re
import signal
import subprocess
import sys
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from ..client import until
from ..record import Record
from . import network


class Process:
    def __init__(self, role: str, name: str, machine: str, folder: Path, record: Record):
        self.role = role
        self.name = name
        self.machine = machine
        self.folder = folder
        self.record = record
        self.argv: list = []
        self.ports: list[int] = []
        self.url = ""
        self.memory_limit: int | None = None
        self.may_exit = False
        """Whether it is being drained, and so is left alone if it exits with 0."""
        self._child: subprocess.Popen | None = None
        self._away_since: float | None = None
        self._peak = 0
        self._lock = threading.RLock()
        self._log = record.folder / "logs" / f"{name}.log"
        self._log.touch()
        self._log_read = 0
        self._last_words = ""

    @property
    def pid(self) -> int | None:
        return self._child.pid if self._child else None

    def start(self):
        with self._lock, open(self._log, "a") as log:
            if not self._child:
                self._peak = 0
                self._last_words = ""
                argv = [*network.inside(self.machine), *self.argv]
                # In our own process group, a paused process would be sent SIGHUP if the calling shell ended.
                self._child = subprocess.Popen(argv, stdout=log, stderr=log, start_new_session=True)
                self.end_absence()

    def kill(self, number=signal.SIGKILL):
        with self._lock:
            self._observe()
            if child := self._child:
                self._child = None
                self._begin_absence()
                child.send_signal(number)
                child.wait()

    def signal(self, number: signal.Signals):
        with self._lock:
            if self._child:
                if number == signal.SIGSTOP:
                    self._begin_absence()
                self._child.send_signal(number)
                if number == signal.SIGCONT:
                    self.end_absence()

    def is_still(self) -> bool:
        """Whether every thread has stopped. After SIGSTOP, each first ends its system call."""
        with self._lock:
            try:
                threads = [(each / "status").read_text() for each in Path(f"/proc/{self.pid}").glob("task/*")]
            except (FileNotFoundError, ProcessLookupError):
                return False
        return all(re.search(r"State:\t[TZ]", status) for status in threads)

    @contextmanager
    def starved(self):
        """It is never stopped for long, and so does not count as away."""
        argv = [sys.executable, "-m", f"{__package__}.starve", str(self.pid)]
        with subprocess.Popen(argv, stdin=subprocess.PIPE):
            yield

    def main_thread_seconds(self) -> float:
        """The processor time of the thread that serves the sockets."""
        return int(self._of_main_thread("schedstat").partition(" ")[0] or 0) / 1e9

    def is_main_thread_busy(self) -> bool:
        """Whether it runs, or stands in a run queue."""
        return "State:\tR" in self._of_main_thread("status")

    def _of_main_thread(self, file: str) -> str:
        with self._lock:
            return Path(f"/proc/{self.pid}/task/{self.pid}/{file}").read_text() if self._child else ""

    def end_absence(self):
        if self._away_since:
            self._write("away", start=self._away_since)
            self._away_since = None

    def _begin_absence(self):
        self._away_since = self._away_since or time.time()

    def supervise(self):
        """Starts the process again if it has exited unasked."""
        with self._lock:
            if self._observe():
                self.start()

    def _observe(self) -> bool:
        """Records what is new, and returns whether the process has exited unasked."""
        if not self._child:
            return False
        code = self._child.poll()
        self._read_log()
        if code is None:
            self._read_peak()
            return False
        self._child = None
        self._begin_absence()
        if code == 0 and self.may_exit:
            return False
        self._write("exit", code=code, said=self._last_words)
        return True

    def _read_log(self):
        """A task or thread can panic without ending its process, and then only the log shows it."""
        with open(self._log, "rb") as log:
            log.seek(self._log_read)
            lines = log.read()
        lines = lines[: lines.rfind(b"\n") + 1]
        self._log_read += len(lines)
        text = lines.decode(errors="replace")
        self._last_words = (self._last_words + text)[-1500:]
        for panic in re.findall(r"panicked at.*\n.*", text):
            self._write("panic", said=panic[:400])

    def _read_peak(self):
        """The kernel keeps the high-water mark, so a peak between two looks is not missed."""
        mark = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{self.pid}/status").read_text())
        if mark and (peak := int(mark[1]) * 1024) > self._peak:
            self._peak = peak
            self._write("peak", bytes=peak, limit=self.memory_limit)

    def _write(self, event: str, **fields):
        self.record.write(event, role=self.role, process=self.name, machine=self.machine, **fields)


def await_standstill(processes: list[Process]) -> None:
    """They must have been paused or killed. `cp` fails if a file goes after its folder was listed."""
    for process in processes:
        until(f"{process.name} to stand still", process.is_still)
