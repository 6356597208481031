"""An analyst's morning in the dashboard."""

import csv
import re
from collections.abc import Callable, Iterator
from datetime import datetime
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from playwright.sync_api import Page, expect

import phantom

Browse = Callable[..., Page]
MARKUP = "<img src=x id=injected>"
FORMULA = '=1+1&"#é'
RING = ["ann", MARKUP, FORMULA]


@pytest.fixture(scope="module")
def cluster() -> Iterator[phantom.LocalCluster]:
    """Two nights of Una's and Vic's jobs. In the second, the ring has closed and an account has gone."""
    with phantom.local(nodes=3, threads=1, memory="1GiB", tls=True) as cluster:
        for night, last_payee in enumerate(["gone", "ann"], 1):
            times = [datetime(2026, 3, night, hour) for hour in (9, 10, 11)]
            edges = {
                "src": RING,
                "dst": [*RING[1:], last_payee],
                "amount": [1500.5, 1400.0, 1300.0],
                "ts": times,
            }
            vertices = {"id": RING, "risk": [0.25, 0.5, 0.75], "secret_score": [1, 2, 3]}
            graph = cluster.load(
                f"night-{night}",
                edges | {"secret_fee": [1, 2, 3]},
                vertices,
                edge_columns="amount,ts,secret_fee",
            )
            jobs = [
                {
                    "name": "spread",
                    "algorithm": "temporal_reach",
                    "sources": ["ann"],
                    "time": "ts",
                    "paths": True,
                },
                {"name": "rings", "algorithm": "cycles", "max_length": 4, "time": "ts", "members": True},
                {"name": "near", "algorithm": "bfs", "sources": ["gone"]},
                {"name": "secret-job", "algorithm": "cc", "user": "vic"},
            ]
            batch = graph.submit({"user": "una", **job} for job in jobs)
            batch.to_arrow(["spread", "rings", "secret-job"])
        cluster.grant("night-*", "una", except_=["secret_score", "secret_fee"])
        with pytest.raises(phantom.InvalidInput):
            cluster.load("night-3", cluster.dir / "secret.csv")
        yield cluster


@pytest.fixture
def una(cluster: phantom.LocalCluster) -> phantom.Cluster:
    return phantom.connect(cluster.dir, token=cluster.issue_token("una"))


def downloaded(page: Page, button: str) -> Path:
    with page.expect_download() as download:
        page.get_by_role("button", name=button).click()
    return download.value.path()


def test_she_compares_two_nights_and_draws_the_new_ring(
    browse: Browse, cluster: phantom.LocalCluster, una: phantom.Cluster
) -> None:
    jobs_before = len(una.jobs())
    page = browse(cluster, f"{una.dashboard()}&nights")
    page.get_by_role("link", name="Compare the last two").click()
    expect(page.locator("#changes tbody tr")).to_contain_text(
        ["neardone → failed", "ringsdone03from none", "spreaddone43−25%"]
    )
    page.get_by_role("link", name="rings").click()
    page.get_by_role("row").filter(has_text=FORMULA).get_by_role("link", name="Draw ring").click()
    expect(page.locator(".vertex title")).to_have_text(RING)
    expect(page.locator(".step")).to_have_text(
        ["1,500.502026-03-02 09:00", "1,400.002026-03-02 10:00", "1,300.002026-03-02 11:00"]
    )
    assert "token" not in page.url and "secret" not in page.content()
    page.reload()
    expect(page.locator(".vertex.chosen title")).to_have_text(FORMULA)
    assert len(una.jobs()) == jobs_before and page.locator("#injected").count() == 0
    page.go_back()
    page.go_back()
    page.get_by_role("link", name="near").click()
    expect(page.locator("#outcome")).to_contain_text(re.compile("Why it failed.*gone"))


def test_she_finds_a_job_by_keyboard_and_takes_its_result_away(
    browse: Browse, cluster: phantom.LocalCluster, una: phantom.Cluster
) -> None:
    page = browse(cluster, una.dashboard())
    expect(page.locator("[data-job='5']")).to_be_visible()
    page.keyboard.type("/spread")
    expect(page.locator("[data-job]")).to_contain_text(["spread #5", "spread #1"])
    for key in ["Tab", "Tab", "Enter"]:
        page.keyboard.press(key)
    expect(page.locator(".vertex title")).to_have_text(RING)
    assert pq.read_table(downloaded(page, "Download Parquet")).equals(una.job(5).to_arrow())

    page.get_by_label("Add a column").select_option("risk")
    page.get_by_label("Look up an id").fill(FORMULA)
    page.keyboard.press("Enter")
    expect(page.locator("#result tbody tr")).to_have_count(1)
    rows = list(csv.reader(downloaded(page, "These rows as CSV").read_text("utf-8-sig").splitlines()))
    assert rows == [["id", "time", "parent", "risk"], [f"'{FORMULA}", "2026-03-02 10:00:00", MARKUP, "0.75"]]


def test_she_sees_why_a_job_waits_and_cancels_and_reruns_it(
    browse: Browse, cluster: phantom.LocalCluster, una: phantom.Cluster
) -> None:
    graph = una.graph("night-2")
    endless = graph.pagerank(iterations=10**12)
    page = browse(cluster, una.dashboard(graph.cc(uses={"r": endless}, where="r.rank > 0")))
    expect(page.locator("#outcome")).to_contain_text(re.compile(f"Why it waits.*{endless.id}"))
    page.get_by_role("button", name="Cancel").click()
    expect(page.locator("#outcome")).to_contain_text("It was cancelled")
    page.get_by_role("button", name="Run again").click()
    expect(page.locator("#outcome")).to_contain_text("Why it waits")
    endless.cancel()
    expect(page.locator("#outcome")).to_contain_text("Why it failed")


def test_every_page_fits_a_phone_and_has_nothing_that_is_closed_to_her(
    browse: Browse, cluster: phantom.LocalCluster, una: phantom.Cluster
) -> None:
    page = browse(cluster, f"{cluster.dashboard()}&snapshots", viewport={"width": 360, "height": 700})
    for secret in ["secret_fee", "secret.csv", str(cluster.dir)]:
        expect(page.locator("main")).to_contain_text(secret)
    page.goto(una.dashboard())
    pages = {
        "nights": "History",
        "": "rings",
        "batch=2": "only the operator sees its timeline",
        "compare=1-2": "from none",
        "snapshots": "amount",
        "job=5": "1,500.50",
        "job=8": "is not yours",
        "cluster": "3 nodes",
    }
    for address, text in pages.items():
        page.evaluate("address => location.hash = address", address)
        expect(page.locator("main")).to_contain_text(text)
        expect(page.locator(".pending")).to_have_count(0)
        assert "secret" not in page.content() and str(cluster.dir) not in page.content(), address
        assert page.evaluate("document.documentElement.scrollWidth") == 360, address
    cluster.revoke_token("una")
    expect(page.get_by_label("Token")).to_be_visible()
    expect(page.locator("main")).to_be_empty()
