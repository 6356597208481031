"""Open bugs in grants and quotas."""

import os
import random
import subprocess
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

import pytest
from known_issues import column, may_be_refused, must_not_fail_with, require

import phantom
from phantom._command import binary

EDGE = {"src": [1], "dst": [2]}


@pytest.fixture(scope="module")
def root(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("root")


@pytest.fixture(scope="module")
def cluster(root: Path) -> Iterator[phantom.LocalCluster]:
    with phantom.local(nodes=2, threads=1, memory="1GiB", load_root=[root]) as cluster:
        yield cluster


@pytest.fixture
def user(cluster: phantom.LocalCluster, name: str) -> phantom.Cluster:
    """The cluster as a user sees it who is called `name`."""
    return phantom.connect(cluster.dir, token=cluster.issue_token(name))


def stored_bytes(user: phantom.Cluster) -> int:
    return int(user.quotas()[0]["used"]["stored_bytes"])


def test_a_closed_column_stays_closed_under_another_name(
    cluster: phantom.Cluster, user: phantom.Cluster, name: str
) -> None:
    cluster.load(f"{name}-1", EDGE, {"id": [1], "salary": [987]})
    cluster.grant(f"{name}-*", name, except_="salary")
    with may_be_refused("grant"):
        cluster.load(f"{name}-2", EDGE, {"id": [1], "salary_eur": [987]})
        assert "salary_eur" not in user.graph(f"{name}-2").vertex(1)["properties"]


def test_a_closed_column_is_not_read_through_a_hard_link(
    cluster: phantom.Cluster, user: phantom.Cluster, name: str, root: Path, tmp_path: Path
) -> None:
    private = tmp_path / "pay.csv"
    private.write_text("src,dst,wage\n1,2,987\n")
    os.link(private, root / "pay.csv")
    with may_be_refused("hard link|load root"):
        cluster.load(name, private, edge_columns="wage")
        cluster.grant(name, name, except_="wage")
        own = user.load(f"{name}-own", root / "pay.csv", edge_columns="wage")
        assert 987 not in own.edges_at([1])["wage"].to_pylist()


@pytest.mark.parametrize("closed", ["day", "end"])
def test_closing_a_column_forbids_no_word_of_sql(
    cluster: phantom.Cluster, user: phantom.Cluster, name: str, closed: str
) -> None:
    times = [datetime(2026, 3, 9), datetime(2026, 1, 1)]
    cluster.load(name, EDGE, {"id": [1, 2], "ts": times, closed: [0, 0]})
    cluster.grant(name, name, except_=closed)
    is_recent = "CASE WHEN ts >= TIMESTAMP '2026-03-10 00:00:00' - INTERVAL 7 DAY THEN TRUE END"
    with must_not_fail_with("has not been granted"):
        assert column(user.graph(name).cc(where=is_recent)) == [1]


def test_a_rerun_that_is_refused_at_once_exits_with_a_failure(
    cluster: phantom.LocalCluster, user: phantom.Cluster, name: str
) -> None:
    cluster.load(name, EDGE, {"id": [1, 2], "pay": [5, 6]})
    cluster.grant(name, name)
    job = user.graph(name).submit([{"name": "a", "algorithm": "bfs", "sources": [404], "where": "pay > 0"}])[
        "a"
    ]
    with may_be_refused("404"):
        job.wait()
    cluster.grant(name, name, except_="pay")
    aim = {variable: value for variable, value in user._command.environment.items() if value is not None}
    rerun = subprocess.run([binary(), "rerun", str(job.id)], env=os.environ | aim, capture_output=True)
    require(b"has not been granted" in rerun.stdout + rerun.stderr, f"the job was not refused: {rerun}")
    assert rerun.returncode != 0


def test_a_narrow_load_like_a_wide_one_keeps_to_its_quota(
    cluster: phantom.Cluster, user: phantom.Cluster, name: str, root: Path
) -> None:
    month = root / "month"
    month.mkdir()
    draw = random.Random(1).randrange
    for day in range(30):
        rows = (f"{draw(100)},{draw(100)},{draw(2**60)}\n" for _ in range(5000))
        (month / f"{day}.csv").write_text("src,dst,amount\n" + "".join(rows))
    cluster.load(name, month, edge_columns="amount")
    cluster.grant(name, name)
    quota = 512 << 10
    cluster.set_quota(name, stored_bytes=quota)
    user.load(f"{name}-alone", month / "29.csv", edge_columns="amount").remove()
    with may_be_refused("stored_bytes"):
        user.load(f"{name}-like", month / "29.csv", edge_columns="amount", like=name)
    assert stored_bytes(user) <= quota


def test_a_sliding_window_needs_no_more_quota_than_two_of_its_nights(
    cluster: phantom.Cluster, user: phantom.Cluster, name: str, root: Path
) -> None:
    draw = random.Random(1).randrange
    days = [root / f"{name}-{day}.csv" for day in range(20)]
    for day in days:
        rows = (f"{draw(100)},{draw(100)},{draw(2**62)},{draw(2**62)},{draw(2**62)}\n" for _ in range(5000))
        day.write_text("src,dst,a,b,c\n" + "".join(rows))
    last = user.load(f"{name}-0", days[:10], edge_columns="a,b,c")
    # A load is accepted at 40 bytes for each of these rows.
    quota = stored_bytes(user) + 10 * 5000 * 44
    cluster.set_quota(name, stored_bytes=quota)
    for night in range(1, 11):
        tonight = user.load(f"{name}-{night}", days[night:][:10], edge_columns="a,b,c", like=last.name)
        assert stored_bytes(user) <= quota
        last.remove()
        last = tonight


def test_one_result_does_not_take_many_times_the_quota(
    cluster: phantom.Cluster, user: phantom.Cluster, name: str
) -> None:
    payments = {"src": list(range(1, 4001)), "dst": [0] * 4000}
    cluster.load(name, payments, {"id": [0], "note": [random.Random(1).randbytes(2000).hex()]})
    cluster.grant(name, name)
    quota = 1 << 20
    cluster.set_quota(name, stored_bytes=quota)
    with may_be_refused("stored_bytes"):
        user.graph(name).per_row({"note": "other.note"}).wait()
    assert stored_bytes(user) <= 2 * quota
