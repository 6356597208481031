"""A job is blamed for nodes that were killed only if it was their memory that ran out.

Nothing is really killed for its memory. The tests lay copies with other figures over the kernel's files.
"""

import os
import re
import signal
import time
from pathlib import Path

from .rigs import ENDLESS, SCRATCH, Cluster, run, until, wait_for


def set_figure(file: str, name: str, value: int):
    original = Path(file)
    copy = SCRATCH / original.name
    text = re.sub(rf"(?m)^({name}\s+)\d+", rf"\g<1>{value}", original.read_text())
    if not copy.exists():
        copy.write_text(text)
        run("mount", "--bind", copy, original)
    with copy.open("r+") as contents:
        contents.write(text)
        contents.truncate()


def job_after_three_kills(available_kib: int, seconds: float) -> dict | None:
    """The job, if it ends within so many seconds after three nodes have died as the count of kills rose."""
    set_figure("/proc/vmstat", "oom_kill", 0)
    # The control groups would know that the kills are not real.
    run("mount", "-t", "tmpfs", "none", "/sys/fs/cgroup")
    cluster = Cluster(4)
    cluster.run("load", "g", "--model", "payments", "--edges", "2e4")
    set_figure("/proc/meminfo", "SwapFree:", 0)
    set_figure("/proc/meminfo", "MemAvailable:", available_kib)

    # A pass of gigabytes first saves after many minutes. The flag stands in for that.
    cluster.run("submit", "g", cluster.batch(ENDLESS), "--checkpoint-every", 10**9)
    for number in range(3):
        until("the job to run", lambda: cluster.job("endless")["state"] != "queued")
        time.sleep(2)
        # A node that is stopped sees no more of the count than one that is already down.
        os.kill(cluster.nodes()[number]["pid"], signal.SIGSTOP)
        set_figure("/proc/vmstat", "oom_kill", number + 1)
        cluster.restart_node(number, by=signal.SIGKILL)
    return wait_for(lambda: cluster.ended("endless"), seconds)


def test_killed_nodes_fail_no_job_while_other_programs_run_out_of_memory():
    job = job_after_three_kills(available_kib=8 << 20, seconds=5)
    assert not job, f"the job is {job['state']}: {job['error']}"


def test_a_job_fails_whose_nodes_are_killed_while_they_have_the_last_of_the_memory():
    job = job_after_three_kills(available_kib=1000, seconds=30)
    assert job and "ran out of memory" in job["error"], f"the job is {job}"
