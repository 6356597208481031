"""An investigator starts from one account, and follows the money."""

from collections.abc import Callable, Iterator
from datetime import datetime, timedelta
from urllib.parse import urlencode

import pytest
from playwright.sync_api import Page, expect

import phantom

Browse = Callable[..., Page]
MARKUP = "<img src=x id=injected>"
ODD = '=1+1&"#é '
CUSTOMERS = 30_000
FIRST = datetime(2026, 3, 1)
# Who pays whom how much, a minute apart. The shop's customers come first, and its ring last.
PAYMENTS = [
    *((f"c{number}", "shop", 1.0 + number % 7) for number in range(CUSTOMERS)),
    ("ann", "shop", 700.0),
    ("ann", "shop", 200.5),
    ("shop", MARKUP, 850.0),
    (MARKUP, ODD, 800.0),
    (ODD, "ann", 750.0),
]


@pytest.fixture(scope="module")
def cluster() -> Iterator[phantom.LocalCluster]:
    with phantom.local(nodes=3, threads=1, memory="1GiB", tls=True) as cluster:
        src, dst, amounts = zip(*PAYMENTS, strict=True)
        times = [FIRST + timedelta(minutes=row) for row in range(len(PAYMENTS))]
        edges = {"src": src, "dst": dst, "amount": amounts, "secret_fee": amounts, "ts": times}
        vertices = {"id": ["ann"], "origin": [MARKUP], "risk": [0.25], "secret_score": [7]}
        graph = cluster.load("tonight", edges, vertices, edge_columns="amount,secret_fee,ts")
        jobs = [
            {"name": "rings", "algorithm": "cycles", "max_length": 4, "time": "ts", "members": True},
            {
                "name": "totals",
                "algorithm": "aggregate",
                "values": {"n": "count(*)", "parent": "sum(amount)"},
            },
            {"name": "far", "algorithm": "bfs", "sources": ["c1"], "max_depth": 1},
            {"name": "secret-job", "algorithm": "cc", "user": "vic"},
        ]
        graph.submit({"user": "una", **job} for job in jobs).wait()
        cluster.grant("tonight", "una", except_=["secret_score", "secret_fee"])
        yield cluster


@pytest.fixture
def una(cluster: phantom.LocalCluster) -> phantom.Cluster:
    return phantom.connect(cluster.dir, token=cluster.issue_token("una"))


def visit(page: Page, **address: object) -> None:
    page.evaluate("address => location.hash = address", urlencode(address))


def follow(page: Page, side: str, account: str) -> None:
    page.locator(f"#flow .{side} .vertex").filter(has_text=account).click()
    expect(page.locator("main h1")).to_have_text(account)


def test_the_search_leads_to_an_accounts_properties_scores_and_payments(
    browse: Browse, cluster: phantom.LocalCluster, una: phantom.Cluster
) -> None:
    page = browse(cluster, una.dashboard())
    page.get_by_role("searchbox").fill(" ann ")
    expect(page.get_by_role("link", name="Open the account ann")).to_be_visible()
    page.keyboard.press("Enter")
    for _ in range(2):
        expect(page.locator("#properties dd")).to_have_text([MARKUP, "0.2500"])
        expect(page.locator("#scores li")).to_have_text(
            ["ringslength 4origin annDraw ring", "totalsn 2parent 900.50"]
        )
        expect(page.locator("#scores")).to_contain_text("a row in 2 of 3 results")
        expect(page.locator("#counterparties tbody tr")).to_contain_text(["shop––2900.50", "1750.00––"])
        expect(page.locator("#payments tbody tr")).to_contain_text(
            [f"from {ODD}750.00", "to shop200.50", "to shop700.00"]
        )
        assert "account=ann" in page.url and "secret" not in page.content()
        page.reload()
    # Users' own columns are no ids, whatever they are called.
    expect(page.locator("#properties a, #scores a.id")).to_have_text(["ann"])
    page.get_by_role("link", name="Draw ring").click()
    expect(page.locator("#trace .vertex title")).to_have_text(["ann", "shop", MARKUP, ODD])
    assert page.locator("#injected").count() == 0


@pytest.mark.parametrize("width", [1280, 390])
def test_the_money_is_followed_hop_by_hop_through_a_hub(
    browse: Browse, cluster: phantom.LocalCluster, una: phantom.Cluster, width: int
) -> None:
    page = browse(cluster, f"{una.dashboard()}&account=ann", viewport={"width": width, "height": 800})
    follow(page, "out", "shop")
    expect(page.locator("#flow")).to_contain_text("the latest 200 received and all 1 sent")
    expect(page.locator("#flow .in .chosen title")).to_have_text("ann")
    expect(page.locator("#flow .rest")).to_contain_text("192 more")
    expect(page.locator("#payments tbody tr")).to_have_count(200)
    expect(page.locator("#payments tbody td:first-child").last).to_have_text(f"from c{CUSTOMERS - 197}")
    assert page.evaluate("document.documentElement.scrollWidth") == width

    page.get_by_label("Only payments where").fill("amount > 500")
    page.keyboard.press("Enter")
    expect(page.locator("#flow .vertex title")).to_have_text(["ann", MARKUP, "shop"])
    for account in [MARKUP, ODD, "ann"]:
        follow(page, "out", account)
    page.reload()
    expect(page.locator("#flow .out")).to_contain_text("700.00")
    trail = page.get_by_role("navigation", name="Accounts so far").get_by_role("link")
    expect(trail).to_have_count(4)
    assert page.evaluate("document.documentElement.scrollWidth") == width
    trail.nth(1).click()
    expect(page.locator("main h1")).to_have_text("shop")
    expect(trail).to_have_text(["ann"])
    page.go_back()
    expect(page.locator("main h1")).to_have_text("ann")
    assert page.locator("#injected").count() == 0

    page.get_by_label("Only payments where").fill("secret_fee > 0")
    page.keyboard.press("Enter")
    expect(page.locator("#flow")).to_contain_text("has not been granted")


def test_every_id_on_a_jobs_page_leads_to_its_account(
    browse: Browse, cluster: phantom.LocalCluster, una: phantom.Cluster
) -> None:
    page = browse(cluster, una.dashboard())
    for address, link, account in [
        ({"job": 1, "id": ODD}, "#result td:nth-child(1) a", ODD),
        ({"job": 1, "id": ODD}, "#result td:nth-child(3) a", "ann"),
        ({"job": 1, "to": ODD}, "#trace .vertex >> nth=2", MARKUP),
        ({"job": 1, "to": ODD}, "#trace td a >> nth=1", "shop"),
        ({"job": 3}, "#question a", "c1"),
        ({"job": 2, "by": "parent"}, "#result td a >> nth=0", "ann"),
        ({"job": 2, "by": "parent"}, "#result td a >> nth=1", "shop"),
    ]:
        visit(page, **address)
        page.locator(link).click()
        expect(page.locator("main h1")).to_have_text(account)
        expect(page.locator("#payments")).to_be_visible()
    visit(page, account="nobody")
    expect(page.locator("main")).to_contain_text("tonight has no account nobody")
    visit(page, account="ann", graph="gone")
    expect(page.locator("main")).to_contain_text("has been removed")
    page.get_by_label("Snapshot").select_option("tonight")
    expect(page.locator("#payments")).to_be_visible()


def test_a_hub_with_the_largest_id_and_no_edge_columns_has_a_page(
    browse: Browse, cluster: phantom.LocalCluster
) -> None:
    hub = 2**63 - 1
    payers = [-(2**63) + number for number in range(20_000)]
    cluster.load("bare", {"src": [*payers, hub], "dst": [hub] * len(payers) + [payers[0]]})
    page = browse(cluster, f"{cluster.dashboard()}&account={hub}&graph=bare")
    expect(page.locator("#flow")).to_contain_text("some 200 received and all 1 sent")
    expect(page.locator("#scores")).to_contain_text("None of your jobs")
    follow(page, "out", str(payers[0]))
    expect(page.locator("#payments tbody tr")).to_have_text([f"from {hub}", f"to {hub}"])


def test_a_failed_load_names_its_snapshot(browse: Browse, cluster: phantom.LocalCluster) -> None:
    with pytest.raises(phantom.InvalidInput):
        cluster.load("tomorrow", cluster.dir / "absent.csv")
    page = browse(cluster, f"{cluster.dashboard()}&snapshots")
    expect(page.locator("#failed-loads strong")).to_have_text("tomorrow")
