"""Starts three Ray nodes on this host, and a Phantom cluster on them. See test_ray.py."""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import networkx as nx
import pytest
import ray

import phantom.ray

HOSTS = ["127.0.0.2", "127.0.0.3"]
SPOT_HOST = "127.0.0.4"


def start_ray(host, *flags):
    common = [
        f"--node-ip-address={host}",
        "--num-cpus=2",
        "--object-store-memory=100000000",
        "--disable-usage-stats",
    ]
    subprocess.run([Path(sys.executable).with_name("ray"), "start", *common, *flags], check=True)


def parent_of(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def eventually(holds):
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def main(folder, ray_folder):
    start_ray(HOSTS[0], "--head", "--include-dashboard=false", f"--temp-dir={ray_folder}")
    ray.init(address=f"{HOSTS[0]}:6379", _node_ip_address=HOSTS[0])
    start_ray(SPOT_HOST, f"--address={HOSTS[0]}:6379", "--labels=ray.io/market-type=spot")
    with pytest.raises(phantom.Refused, match="two Ray hosts"):
        phantom.ray.start()
    start_ray(HOSTS[1], f"--address={HOSTS[0]}:6379", "--labels=ray.io/availability-zone=b")

    with phantom.ray.start(memory="1GiB", dir=folder, staging=folder) as cluster:

        def pids():
            return {
                node["machine"]: node["pid"] for node in cluster.status()["nodes"] if node["state"] == "up"
            }

        assert cluster.url.startswith("https://")
        nodes = sorted((node["machine"], node["rack"], node["spot"]) for node in cluster.status()["nodes"])
        assert nodes == [(HOSTS[0], None, False), (HOSTS[1], "b", False), (SPOT_HOST, None, True)]
        graph = cluster.load("path", nx.path_graph(50))
        job = graph.bfs(0).wait()
        assert sorted(job.status().stored_on) == HOSTS

        # First a node dies, and then the actor that looks after it.
        coordinator = cluster.status()["coordinators"][0]["machine"]
        (other,) = set(HOSTS) - {coordinator}
        for victim in [lambda pid: pid, parent_of]:
            before = pids()[other]
            os.kill(victim(before), signal.SIGKILL)
            eventually(lambda before=before: pids().get(other, before) != before)
            assert graph.cc().to_pandas()["component"].tolist() == [0] * 50
        assert job.to_arrow().num_rows == 50
        last = pids().values()

    assert not os.listdir(folder)
    assert not any(os.path.exists(f"/proc/{pid}") for pid in last)
    eventually(lambda: ray.available_resources().get("CPU") == 6)


if __name__ == "__main__":
    os.environ["RAY_AUTH_TOKEN"] = os.urandom(16).hex()
    # Ray keeps sockets in its folder, whose path must therefore be short.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as ray_folder:
        main(sys.argv[1], ray_folder)
