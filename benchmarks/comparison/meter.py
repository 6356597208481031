"""What the kernel says an engine used.

The benchmark moves into a network namespace of its own. Loopback then carries only the engine's
traffic, and the namespace names the engine's processes, even those that left their parent.
"""

import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

INSIDE = "PHANTOM_BENCHMARK_NAMESPACE"
SAMPLE_SECONDS = 0.2


def enter_private_network():
    """Starts this program again in a new namespace, unless it is in one already."""
    if INSIDE not in os.environ:
        os.environ[INSIDE] = "1"
        as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvp("unshare", ["unshare", "--net", *as_root, sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def loopback_bytes():
    return int(re.findall(r"lo:\s*(\d+)", Path("/proc/net/dev").read_text())[0])


def host_ticks():
    fields = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, _idle, _iowait, irq, softirq, steal = map(int, fields)
    return user + nice + system + irq + softirq + steal


def engine_processes():
    """Maps the id of each other process in the namespace to its (peak RSS, CPU ticks)."""
    namespace = os.readlink("/proc/self/ns/net")
    found = {}
    for pid in os.listdir("/proc"):
        if not pid.isdigit() or int(pid) == os.getpid():
            continue
        try:
            if os.readlink(f"/proc/{pid}/ns/net") != namespace:
                continue
            peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
            stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:  # It has just ended, or is another user's.
            continue
        if peak:
            found[pid] = (int(peak[1]) * 1024, int(stat[11]) + int(stat[12]))
    return found


class Meter:
    """Measures the time spent in a `with` block, by processes old and new."""

    def __enter__(self):
        self.before = engine_processes()
        for pid in self.before:
            Path(f"/proc/{pid}/clear_refs").write_text("5")  # Forgets the peak so far.
        self.processes = {}
        self.stop = threading.Event()
        self.sampler = threading.Thread(target=self.sample)
        self.sampler.start()
        self.start = (time.monotonic(), loopback_bytes(), host_ticks())
        return self

    def sample(self):
        while not self.stop.wait(SAMPLE_SECONDS):
            self.processes.update(engine_processes())
        self.processes.update(engine_processes())

    def __exit__(self, *_):
        end = (time.monotonic(), loopback_bytes(), host_ticks())
        self.seconds, self.bytes, self.ticks = (b - a for a, b in zip(self.start, end, strict=True))
        self.stop.set()
        self.sampler.join()

    def figures(self, earlier=None):
        """Summed peak RSS, which may include an earlier meter's, and the cores that others kept busy."""
        peaks = {pid: peak for pid, (peak, _) in self.processes.items()}
        for pid, (peak, _) in earlier.processes.items() if earlier else ():
            if pid in peaks:
                peaks[pid] = max(peaks[pid], peak)
        own = sum(ticks - self.before.get(p, (0, 0))[1] for p, (_, ticks) in self.processes.items())
        others = max(self.ticks - own, 0) / os.sysconf("SC_CLK_TCK") / self.seconds
        return {"peak_rss": sum(peaks.values()), "other_cores": round(others, 1)}
