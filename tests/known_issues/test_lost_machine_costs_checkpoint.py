"""Jobs resume from their checkpoint after the loss of a machine, if they fit the machines that are left.

Each limit is one that the pass fills, so that it is too wide for two machines of the three.
"""

import pytest

from .rigs import ENDLESS, Cluster, until


def lose_a_machine_under(jobs: list[dict], memory: str):
    cluster = Cluster(3, "--memory", memory)
    cluster.run("load", "g", "--model", "payments", "--edges", "4e6", "--vertex-count", 600_000)
    cluster.run("submit", "g", cluster.batch(*jobs), "--checkpoint-every", 20)

    def checkpoints():
        return {job["id"]: step for job in cluster.jobs() if (step := job["checkpointed_superstep"])}

    saved = until("a checkpoint", checkpoints)
    cluster.kill(cluster.nodes()[1])
    # Jobs that had not started would only take the memory that the interrupted ones wait for.
    for job in cluster.jobs():
        if job["id"] not in saved:
            cluster.run("cancel", job["id"])

    def gone_on():
        interrupted = [job for job in cluster.jobs() if job["id"] in saved]
        return [job for job in interrupted if job["resumed_from"] or job["state"] == "failed"]

    for job in until("a job to go on", gone_on, seconds=110, step=1):
        step = saved[job["id"]]
        assert job["state"] != "failed", f"the job failed: {job['error']}"
        assert min(job["resumed_from"]) >= step, (
            f"it had saved {step}, and resumed from {job['resumed_from']}"
        )


@pytest.mark.xfail(reason="a checkpoint resumes only at its full width")
@pytest.mark.slow
def test_jobs_that_share_a_pass_keep_their_checkpoint_when_a_machine_is_lost():
    jobs = [ENDLESS | {"name": f"ranks-{i}", "where": f"risk > {i / 100}"} for i in range(8)]
    lose_a_machine_under(jobs, "120MiB")


@pytest.mark.xfail(reason="a checkpoint resumes only at its full width")
@pytest.mark.slow
def test_a_job_of_many_lanes_keeps_its_checkpoint_when_a_machine_is_lost():
    lose_a_machine_under([{"name": "brokers", "algorithm": "betweenness", "samples": 3000}], "112MiB")
