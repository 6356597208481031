"""The example alerts, as Prometheus evaluates them on a real cluster's metrics."""

import json
import re
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

import pytest

import phantom

RULES = Path(__file__).parents[2] / "deploy/prometheus/alerts.yaml"
Scrape = dict[str, float]


def scrape(cluster: phantom.Cluster) -> Scrape:
    url = f"{cluster.status()['coordinators'][0]['url']}/metrics"
    request = urllib.request.Request(
        url, headers={"Authorization": f"Bearer {cluster.issue_token('prometheus')}"}
    )
    with urllib.request.urlopen(request) as answer:
        lines = re.findall(r"^(phantom_.*) (\S+)$", answer.read().decode(), re.MULTILINE)
    return {series: float(value) for series, value in lines}


def case(before: Scrape, after: Scrape, firing: list[str]) -> dict[str, Any]:
    """An hour of one scrape and half an hour of another must leave exactly these alerts firing."""
    series = [
        {"series": it, "values": f"{before.get(it, '_')}x60 {after.get(it, '_')}x30"} for it in before | after
    ]
    expected = [{"labels": f'{{alertname="Phantom{alert}"}}', "value": 1} for alert in firing]
    query = {
        "expr": 'sum by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "85m",
        "exp_samples": expected,
    }
    return {"interval": "1m", "input_series": series, "promql_expr_test": [query]}


def test_the_alerts_are_silent_on_a_good_night_and_fire_on_a_bad_one(tmp_path: Path) -> None:
    with phantom.local(nodes=2, threads=1, memory="1GiB") as cluster:
        cluster.grant("night-*", "prometheus")
        cluster.load("night-1", 10_000, model="rmat").cc().wait()
        good = scrape(cluster)
        # Ages are whole seconds.
        time.sleep(1)
        cluster.load("night-2", 1000, model="rmat")
        with pytest.raises(phantom.InvalidInput):
            cluster.load("night-3", tmp_path / "missing.csv")
        bad = scrape(cluster)
    assert set(re.findall(r"phantom_\w+", RULES.read_text())) <= {series.partition("{")[0] for series in good}
    next_day = {series: value + 27 * 3600 * ("age_seconds" in series) for series, value in good.items()}
    cases = [
        case(good, good, []),
        case(good, bad, ["LoadFailed", "SnapshotShrank"]),
        case(good, next_day, ["NightIsMissing"]),
        case(good, {}, ["HasNoLeader"]),
    ]
    (tmp_path / "cases.yaml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": cases}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "cases.yaml"], check=True)
