"""The ring that is drawn for a vertex is one that gave it its row, and other things that must be true."""

import csv
from collections.abc import Callable, Iterator

import pyarrow.parquet as pq
import pytest
from playwright.sync_api import Page, Route, expect

import phantom

Browse = Callable[..., Page]
# The source s has three rings of three steps, of which the one through x is not in time order. The source
# t has one of three through m, and u one of two.
PAYMENTS = "sa1 ab2 bs3 sc1 cd2 ds3 sx5 xd6 tm1 mn2 nt3 um1 mu2".split()


@pytest.fixture(scope="module")
def cluster() -> Iterator[phantom.LocalCluster]:
    with phantom.local(nodes=2, threads=1, memory="1GiB", tls=True) as cluster:
        yield cluster


def load(cluster: phantom.LocalCluster, name: str) -> phantom.Graph:
    src, dst, times = zip(*PAYMENTS, strict=True)
    return cluster.load(name, {"src": src, "dst": dst, "ts": [int(it) for it in times]}, edge_columns="ts")


def visit(page: Page, address: str) -> None:
    page.evaluate("address => location.hash = address", address)


def test_each_member_is_drawn_on_a_ring_of_its_own_length(
    browse: Browse, cluster: phantom.LocalCluster
) -> None:
    graph = load(cluster, "rings")
    plain = graph.cycles(4, members=True, sources=["s", "t", "u"]).wait()
    timed = graph.cycles(4, members=True, time="ts", window=2, sources_where="id IN ('s', 't', 'u')").wait()
    enclosed = graph.cycles(4, members=True, time='("ts")', window=2, sources=["s"]).wait()
    line = {"name": "one", "algorithm": "cycles", "max_length": 4, "sources": ["t"], "paths": True}
    one = graph.submit([line])["one"].wait()
    page = browse(cluster, cluster.dashboard())
    for job, vertex, ring in [
        (plain, "m", "um"),
        (plain, "a", "sab"),
        (plain, "c", "scd"),
        (plain, "x", "sxd"),
        (timed, "d", "scd"),
        (timed, "b", "sab"),
        (enclosed, "d", "scd"),
        (one, "m", "tmn"),
    ]:
        visit(page, f"job={job.id}&to={vertex}")
        expect(page.locator(".vertex title")).to_have_text(list(ring))


def test_a_path_against_the_payments_keeps_its_arrows_without_its_snapshot(
    browse: Browse, cluster: phantom.LocalCluster
) -> None:
    graph = load(cluster, "removed")
    job = graph.bfs("a", direction="in", paths=True).wait()
    graph.remove()
    page = browse(cluster, f"{cluster.dashboard(job)}&to=s")
    expect(page.locator(".step path[marker-start]:not([marker-end])")).to_have_count(1)


def test_downloads_tell_every_id_apart_and_need_no_rows(
    browse: Browse, cluster: phantom.LocalCluster
) -> None:
    graph = cluster.load("formulas", {"src": ["=1+1"], "dst": ["'=1+1"]})
    page = browse(cluster, cluster.dashboard(graph.cc().wait()))
    expect(page.locator("#result")).to_contain_text("one apostrophe more")
    with page.expect_download() as download:
        page.get_by_role("button", name="These rows as CSV").click()
    rows = csv.DictReader(download.value.path().read_text("utf-8-sig").splitlines())
    assert sorted(row["id"] for row in rows) == ["''=1+1", "'=1+1"]

    visit(page, f"job={graph.kcore(9).wait().id}")
    expect(page.locator("#result")).to_contain_text("It has no rows")
    with page.expect_download() as download:
        page.get_by_role("button", name="Download Parquet").click()
    assert pq.read_table(download.value.path()).shape == (0, 1)


def test_a_small_batch_between_two_nights_is_not_the_night_before(
    browse: Browse, cluster: phantom.LocalCluster
) -> None:
    first, _, last = (
        load(cluster, name).submit({"name": f"j{it}", "algorithm": "cc"} for it in range(jobs)).wait()
        for name, jobs in [("monday", 10), ("trial", 1), ("tuesday", 10)]
    )
    page = browse(cluster, f"{cluster.dashboard()}&batch={last.id}")
    link = page.get_by_role("link", name="Compare with the night before")
    expect(link).to_have_attribute("href", f"#compare={first.id}-{last.id}")


def test_a_ring_is_drawn_from_an_equal_snapshot_that_stands_for_the_jobs_own(
    browse: Browse, cluster: phantom.LocalCluster
) -> None:
    def as_after_a_reload(route: Route) -> None:
        status = route.fetch().json()
        status["snapshot"]["loaded_at"] -= 1
        route.fulfill(json=status)
        changed.append(status["id"])

    changed: list[int] = []
    job = load(cluster, "again").cycles(4, members=True, sources=["s"]).wait()
    page = browse(cluster, cluster.dashboard(), ignore_https_errors=True)
    page.route(f"**/v1/jobs/{job.id}", as_after_a_reload)
    visit(page, f"job={job.id}&to=a")
    expect(page.locator(".vertex title")).to_have_text(list("sab"))
    assert job.id in changed
