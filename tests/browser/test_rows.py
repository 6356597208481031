"""What the dashboard shows of a result that has a row for each payment."""

from collections.abc import Callable

import pyarrow.parquet as pq
from playwright.sync_api import Page, expect

import phantom


def test_it_is_offered_for_download_and_not_searched(browse: Callable[..., Page]) -> None:
    with phantom.local(nodes=2, threads=1, memory="1GiB", tls=True) as cluster:
        graph = cluster.load("g", {"src": [1, 1], "dst": [2, 2], "amount": [5, 7]}, edge_columns="amount")
        page = browse(cluster, cluster.dashboard(graph.per_row(keep="amount").wait()))
        expect(page.get_by_text("It has a row for each payment")).to_be_visible()
        expect(page.get_by_label("Look up an id")).to_have_count(0)
        with page.expect_download() as download:
            page.get_by_role("button", name="Download Parquet").click()
        assert sorted(pq.read_table(download.value.path())["amount"].to_pylist()) == [5, 7]
