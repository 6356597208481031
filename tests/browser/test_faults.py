"""What an open page says while the leader and the nodes are killed."""

import os
import signal
import socket
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from playwright.sync_api import Page, expect

import phantom


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[phantom.LocalCluster]:
    with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as other:
        clients, peers = (f"http://127.0.0.1:{it.getsockname()[1]}" for it in (one, other))
    urls = [
        f"--listen-client-urls={clients}",
        f"--advertise-client-urls={clients}",
        f"--listen-peer-urls={peers}",
    ]
    with subprocess.Popen(
        ["etcd", f"--data-dir={tmp_path / 'etcd'}", *urls], stderr=subprocess.DEVNULL
    ) as etcd:
        try:
            subprocess.run(
                ["etcdctl", f"--endpoints={clients}", "--command-timeout=60s", "get", "up"], check=True
            )
            with phantom.local(
                5, threads=1, memory="1GiB", tls=True, etcd=clients, coordinators=2
            ) as cluster:
                yield cluster
        finally:
            etcd.kill()


def test_a_page_follows_the_leader_and_downloads_past_a_dead_node(
    browse: Callable[..., Page], cluster: phantom.LocalCluster
) -> None:
    job = cluster.load("night", 20_000, model="payments").pagerank()
    expected = job.to_arrow()
    status = cluster.status()
    standby, leader = sorted(status["coordinators"], key=lambda coordinator: coordinator["leader"])
    page = browse(cluster, f"{standby['url']}/#{cluster.dashboard(job).partition('#')[2]}")
    page.get_by_role("button", name="Go to the leader").click()
    expect(page.locator("#result tbody tr")).to_have_count(10)

    os.kill(leader["pid"], signal.SIGKILL)
    expect(page.locator("#notice")).to_contain_text("Not live")
    page.get_by_role("button", name=f"Continue at {standby['id']}").click()
    page.wait_for_url(f"{standby['url']}/#job={job.id}")
    expect(page.locator("#result tbody tr")).to_have_count(10)
    expect(page.locator("#notice")).to_be_empty()

    os.kill(status["nodes"][0]["pid"], signal.SIGKILL)
    with page.expect_download() as download:
        page.get_by_role("button", name="Download Parquet").click()
    assert pq.read_table(download.value.path()).equals(expected)
    expect(page.locator("#health")).to_have_text("1 node down")


def test_a_result_whose_holders_are_down_is_not_shown_as_done(browse: Callable[..., Page]) -> None:
    with phantom.local(4, threads=1, memory="1GiB", tls=True) as cluster:
        page = browse(cluster, cluster.dashboard())
        expect(page.locator("main")).to_contain_text("No jobs yet")
        cluster.load("night", 20_000, model="payments").pagerank()
        expect(page.locator("main")).to_contain_text("1 of 1 job done")
        for node in cluster.status()["nodes"][1:]:
            os.kill(node["pid"], signal.SIGKILL)
        expect(page.locator("#health")).to_have_text("1 snapshot and 1 result cannot be read")
        expect(page.locator("main")).to_contain_text("0 of 1 job done")
        expect(page.locator("[data-job]")).to_contain_text("unreadable")
        phantom.command("up", dir=cluster.dir)
        expect(page.locator("main")).to_contain_text("1 of 1 job done")
