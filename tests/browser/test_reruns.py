"""What the dashboard says of a job that was run again."""

import time
from collections.abc import Callable

import pytest
from playwright.sync_api import Page

import phantom


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rerun-lengthens-the-night")
def test_a_job_did_not_wait_during_the_time_before_its_rerun(browse: Callable[..., Page]) -> None:
    with phantom.local(nodes=2, threads=1, memory="1GiB", tls=True) as cluster:
        graph = cluster.load("g", {"src": [1], "dst": [2]})
        job = graph.pagerank(iterations=10**9)
        job.cancel()
        time.sleep(20)
        job.rerun()
        job.cancel()
        page = browse(cluster, cluster.dashboard(job))
        waited = page.locator("dt:text-is('Waited') + dd").inner_text()
    number, unit, *_ = waited.split()
    assert unit == "ms" or (unit == "s" and float(number) < 20), f"it waited {waited}"
