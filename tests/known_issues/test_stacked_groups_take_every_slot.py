"""Nobody can take all of a cluster's queue, not even with endless passes in groups of every size."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from .rigs import ENDLESS, TURN, Cluster, run, wait_for

GRAPHS = {groups: "shared" if groups == 2 else f"own-{groups}" for groups in (1, 2, 4, 8, 16, 32)}


@pytest.mark.xfail(reason="one user's passes over groups of different sizes add up to every slot")
@pytest.mark.slow
def test_a_job_starts_beside_one_users_passes_in_many_groups():
    cluster = Cluster(32, "--memory", "256MiB")
    # The endless passes of 32 nodes would take every core from the other tests.
    cores = sorted(os.sched_getaffinity(0))[-8:]
    for node in cluster.nodes():
        run("taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores)), node["pid"])
    hostile = cluster.user("hostile")
    analyst = cluster.user("analyst")
    for graph in GRAPHS.values():
        owner = None if graph == "shared" else hostile
        cluster.run("load", graph, "--model", "payments", "--edges", "2e3", token=owner)
    endless = cluster.batch(ENDLESS)
    intervals = itertools.count(10**9)

    def submit_endless(groups: int, count: int):
        # Jobs with different options share no pass.
        submit = ["submit", GRAPHS[groups], endless, "--groups", groups, "--checkpoint-every"]
        with ThreadPoolExecutor(8) as pool:
            sent = [pool.submit(cluster.run, *submit, next(intervals), token=hostile) for _ in range(count)]
        for each in sent:
            each.result()

    # A group that stands with a free slot keeps the scheduler looking at this user's jobs.
    submit_endless(32, 1)
    for groups in GRAPHS:
        submit_endless(groups, 3 * groups + 1)
        time.sleep(4)
        queued = [job["id"] for job in cluster.jobs() if job["state"] == "queued"]
        cluster.attempt("cancel", *queued, token=hostile)
    # The oldest waiting job decides how the shared snapshot is divided.
    submit_endless(2, 3)

    cluster.run("submit", "shared", cluster.batch({"name": "small", "algorithm": "cc"}), token=analyst)
    has_started = wait_for(lambda: cluster.job("small")["started_at"], TURN, step=1)
    assert has_started, f"after {TURN} s the job still waits: {cluster.job('small')['waiting']}"
