"""A wait returns only if there is a result."""

import dataclasses

import pytest

import phantom


@pytest.fixture(scope="module")
def graph(cluster):
    return cluster.load("waits", {"src": [1], "dst": [2]})


def test_a_wait_raises_if_the_rerun_of_a_lost_result_has_failed(graph, monkeypatch):
    job = graph.cc().wait()
    status = dataclasses.replace(job.status(), error="it is lost", rerun_failed=True)
    monkeypatch.setattr(job, "status", lambda: status)
    with pytest.raises(phantom.JobFailed, match="it is lost"):
        job.wait()


def test_a_batch_that_is_looked_up_later_knows_that_a_job_was_removed(cluster, graph):
    bad = {"name": "bad", "algorithm": "cc", "where": "no_such_column > 1"}
    batch = graph.submit([{"name": "good", "algorithm": "cc"}, bad])
    batch["bad"].remove()
    with pytest.raises(phantom.NotFound):
        cluster.batch(batch.id).wait()
