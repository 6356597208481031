"""No job is blamed for nodes that were killed, whatever else on their host has run out of memory.

Nothing is really killed for its memory. The test lays a copy over /proc/vmstat, and raises its count.
"""

import os
import re
import signal
import time
from pathlib import Path

import pytest

from .rigs import ENDLESS, SCRATCH, Cluster, run, until, wait_for


@pytest.mark.xfail(reason="the host's count of out-of-memory kills turns a SIGKILL into a crash")
def test_killed_nodes_fail_no_job_while_other_programs_run_out_of_memory():
    counters = Path("/proc/vmstat").read_text()
    copy = SCRATCH / "vmstat"
    copy.write_text(re.sub(r"oom_kill \d+", "oom_kill 0", counters))
    run("mount", "--bind", copy, "/proc/vmstat")
    cluster = Cluster(4)
    cluster.run("load", "g", "--model", "payments", "--edges", "2e4")

    # A pass of gigabytes first saves after many minutes. The flag stands in for that.
    cluster.run("submit", "g", cluster.batch(ENDLESS), "--checkpoint-every", 10**9)
    for number in range(3):
        until("the job to run", lambda: cluster.job("endless")["state"] != "queued")
        time.sleep(2)
        # A node that is stopped sees no more of the count than one that is already down.
        os.kill(cluster.nodes()[number]["pid"], signal.SIGSTOP)
        copy.write_text(re.sub(r"oom_kill \d+", f"oom_kill {number + 1}", counters))
        cluster.restart_node(number, by=signal.SIGKILL)

    job = wait_for(lambda: cluster.ended("endless"), 5)
    assert not job, f"the job is {job['state']}: {job['error']}"
