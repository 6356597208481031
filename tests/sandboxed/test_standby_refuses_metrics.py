"""Prometheus scrapes every coordinator with a user's token, and alerts when `phantom_leader` sums to 0."""

import subprocess
import time

import pytest

from .rigs import SCRATCH, Cluster, http, until


@pytest.mark.needs("etcd", "etcdctl")
def test_a_standby_gives_its_metrics_to_a_user():
    subprocess.Popen(["etcd", "--data-dir", SCRATCH / "etcd"], stderr=subprocess.DEVNULL)
    until("etcd", lambda: subprocess.run(["etcdctl", "endpoint", "health"]).returncode == 0)
    cluster = Cluster(2, "--etcd", "http://127.0.0.1:2379", "--coordinators", 2)
    token = cluster.user("prometheus")
    # The standby gets time to learn of the token.
    time.sleep(5)

    standby = next(process for process in cluster.status()["coordinators"] if not process["leader"])
    status, text = http(f"{standby['url']}/metrics", token)
    assert "phantom_leader 0.0" in text.splitlines(), f"the standby answers {status}: {text[:120]}"
