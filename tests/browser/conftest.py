"""Chromium and a real cluster, over TLS. The browser trusts the cluster's authority as a user's would."""

import os
import shutil
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import Page, expect, sync_playwright

import phantom

PATIENCE_MS = 60_000
ONLY_LOOPBACK = ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--no-proxy-server"]


@pytest.fixture
def browse(tmp_path: Path) -> Iterator[Callable[..., Page]]:
    """Opens a link. The test fails if a script does, or if the page's policy refuses anything."""
    expect.set_options(timeout=PATIENCE_MS)
    complaints: list[str] = []

    def browse(cluster: phantom.LocalCluster, link: str, **settings: Any) -> Page:
        store = tmp_path / ".pki/nssdb"
        store.mkdir(parents=True)
        certutil = ["certutil", "-d", f"sql:{store}"]
        subprocess.run([*certutil, "-N", "--empty-password"], check=True)
        subprocess.run(
            [*certutil, "-A", "-n", "phantom", "-t", "C,,", "-i", cluster.dir / "credentials/ca.pem"],
            check=True,
        )
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"),
            args=ONLY_LOOPBACK,
            env={**os.environ, "HOME": str(tmp_path)},
        )
        page = browser.new_page(**settings)
        page.set_default_timeout(PATIENCE_MS)
        page.on("pageerror", lambda error: complaints.append(str(error)))
        page.on(
            "console", lambda line: "Content Security Policy" in line.text and complaints.append(line.text)
        )
        page.on("dialog", lambda dialog: dialog.accept())
        page.goto(link)
        assert page.url.startswith("https://")
        return page

    with sync_playwright() as playwright:
        yield browse
    assert not complaints
