"""What the viewer has looked for stays in the address, and what is shown can be told apart."""

from collections.abc import Callable, Iterator

import pytest
from playwright.sync_api import Page, Route, expect

import phantom

Browse = Callable[..., Page]
RING = [f"DE89-3704-{middle}-0532-0130" for middle in ("0044", "0045", "7044")]


@pytest.fixture(scope="module")
def cluster() -> Iterator[phantom.LocalCluster]:
    with phantom.local(nodes=2, threads=1, memory="1GiB", tls=True) as cluster:
        cluster.load("g", {"src": [*RING, "x", "y"], "dst": [*RING[1:], RING[0], "y", "x"]})
        yield cluster


def submit(cluster: phantom.LocalCluster, prefix: str, count: int) -> phantom.Batch:
    jobs = ({"name": f"{prefix}-{number}", "algorithm": "cc"} for number in range(count))
    return cluster.graph("g").submit(jobs).wait()


def test_an_id_that_is_looked_up_is_in_the_address_and_ends_anothers_ring(
    browse: Browse, cluster: phantom.LocalCluster
) -> None:
    page = browse(cluster, f"{cluster.dashboard(cluster.graph('g').cycles(3).wait())}&to={RING[0]}")
    expect(page.locator(".vertex text")).to_have_text(["…04-0044-0…", "…04-0045-0…", "…04-7044-0…"])
    page.get_by_label("Look up an id").fill("x")
    page.keyboard.press("Enter")
    expect(page.locator("#result tbody tr")).to_have_count(1)
    expect(page.locator("#trace")).to_have_count(0)
    page.get_by_role("link", name="Draw ring").click()
    page.reload()
    expect(page.locator(".vertex title")).to_have_text(["x", "y"])
    expect(page.locator("#result tbody tr")).to_have_count(1)


def test_going_back_keeps_the_search(browse: Browse, cluster: phantom.LocalCluster) -> None:
    submit(cluster, "Wanted", 1)
    page = browse(cluster, cluster.dashboard())
    page.get_by_role("searchbox").press_sequentially("Wanted-0 ")
    page.get_by_role("link", name="Wanted-0").click()
    expect(page.locator("#result")).to_be_visible()
    page.go_back()
    expect(page.get_by_role("searchbox")).to_have_value("Wanted-0 ")
    expect(page.locator("[data-job]")).to_have_count(1)


@pytest.mark.parametrize(("typed", "heading"), [("Slow-0", "Overview"), (RING[0], RING[0])])
def test_a_search_is_not_taken_for_an_account_before_the_jobs_have_come(
    browse: Browse, cluster: phantom.LocalCluster, typed: str, heading: str
) -> None:
    submit(cluster, "Slow", 1)
    page = browse(cluster, cluster.dashboard(), ignore_https_errors=True)
    expect(page.locator("[data-job]").first).to_be_visible()
    held: list[Route] = []
    page.route("**/v1/jobs?*", lambda route: held.append(route))
    page.reload()
    page.get_by_role("searchbox").fill(typed)
    page.keyboard.press("Enter")
    expect(page.locator("#jobs .pending")).to_be_visible()
    assert page.locator(".found").count() == 0
    page.route("**/v1/jobs?*", lambda route: route.continue_())
    for route in held:
        route.continue_()
    expect(page.locator(".found, #flow")).to_be_visible()
    expect(page.locator("main h1")).to_have_text(heading)


def test_resumed_jobs_can_be_listed_alone(browse: Browse, cluster: phantom.LocalCluster) -> None:
    def as_after_a_fault(route: Route) -> None:
        jobs = route.fetch().json()
        jobs[-1]["resumed_from"] = [7]
        route.fulfill(json=jobs)

    batch = submit(cluster, "struck", 3)
    page = browse(cluster, f"{cluster.dashboard()}&cluster", ignore_https_errors=True)
    page.route("**/v1/jobs?*", as_after_a_fault)
    page.evaluate("address => location.hash = address", f"batch={batch.id}")
    page.get_by_role("button", name="resumed").click()
    expect(page.locator("[data-job] a")).to_have_text(["struck-2"])


def test_the_night_before_has_the_same_jobs_and_a_phone_shows_their_names(
    browse: Browse, cluster: phantom.LocalCluster
) -> None:
    first, _, last = (submit(cluster, prefix, 201) for prefix in ("nightly", "backtest", "nightly"))
    page = browse(cluster, f"{cluster.dashboard()}&batch={last.id}", viewport={"width": 390, "height": 700})
    link = page.get_by_role("link", name="Compare with the night before")
    expect(link).to_have_attribute("href", f"#compare={first.id}-{last.id}")
    assert page.locator("[data-job] td").first.evaluate("cell => cell.scrollWidth <= cell.clientWidth")
