"""What the dashboard says of a job that was run again."""

import re
import time
from collections.abc import Callable

from playwright.sync_api import Page

import phantom

PAUSE = 20


def seconds(text: str) -> float:
    number, unit = re.findall(r"([\d.]+)\s(µs|ms|s|min)\b", text)[0]
    return float(number) * {"µs": 1e-6, "ms": 1e-3, "s": 1, "min": 60}[unit]


def test_the_time_before_a_rerun_is_neither_waited_nor_taken(browse: Callable[..., Page]) -> None:
    with phantom.local(nodes=2, threads=1, memory="1GiB", tls=True) as cluster:
        graph = cluster.load("g", {"src": [1], "dst": [2]})
        start = time.time()
        job = graph.pagerank(iterations=10**9)
        job.cancel()
        time.sleep(PAUSE)
        job.rerun()
        job.cancel()
        # The page rounds.
        limit = time.time() - start - PAUSE + 1
        page = browse(cluster, cluster.dashboard(job))
        assert seconds(page.locator("dt:text-is('Waited') + dd").inner_text()) < limit
        page.evaluate("location.hash = 'batch=1'")
        assert seconds(page.get_by_text("Took", exact=True).first.locator("..").inner_text()) < limit
