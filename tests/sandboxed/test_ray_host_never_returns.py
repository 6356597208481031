"""Each of Ray's hosts is one machine with one node, and a process that dies is started again."""

import os
import signal
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pytest

from .rigs import SCRATCH, run, until, wait_for

HEAD = "127.0.0.2"
WORKERS = ["127.0.0.3", "127.0.0.4"]


def start_ray(host: str, *flags: str):
    size = ["--num-cpus=1", "--object-store-memory=100000000"]
    run("ray", "start", f"--node-ip-address={host}", "--disable-usage-stats", *size, *flags)


def stop_ray(host: str):
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            argv = (process / "cmdline").read_text().split("\0")
            if argv[0].endswith("/raylet") and f"--node_ip_address={host}" in argv:
                os.kill(int(process.name), signal.SIGTERM)


@pytest.mark.needs("ray")
@pytest.mark.slow
def test_a_host_gets_its_node_back_when_ray_restarts_on_it():
    # Ray reads its token when it is imported.
    os.environ["RAY_AUTH_TOKEN"] = os.urandom(16).hex()
    import ray

    import phantom.ray

    start_ray(HEAD, "--head", "--include-dashboard=false", f"--temp-dir={SCRATCH}/ray")
    for host in WORKERS:
        start_ray(host, f"--address={HEAD}:6379")
    ray.init(address=f"{HEAD}:6379", _node_ip_address=HEAD, log_to_driver=False)
    cluster = phantom.ray.start(memory="512MiB", dir=f"{SCRATCH}/data", staging=str(SCRATCH))
    cluster.load("path", pa.table({"src": range(49), "dst": range(1, 50)})).cc().wait()

    def nodes_up():
        return sum(node["state"] == "up" for node in cluster.status()["nodes"])

    def ray_hosts():
        return {host["NodeManagerAddress"] for host in ray.nodes() if host["Alive"]}

    host = next(host for host in WORKERS if host != cluster.status()["coordinators"][0]["machine"])
    stop_ray(host)
    until("the host to stop", lambda: nodes_up() == 2 and host not in ray_hosts())
    start_ray(host, f"--address={HEAD}:6379")
    until("Ray to return", lambda: host in ray_hosts())

    assert wait_for(lambda: nodes_up() == 3, 45, step=1), "the node is still down 45 s after Ray came back"

    stop_ray(host)
    until("the host to stop again", lambda: host not in ray_hosts())
    start_ray(host, f"--address={HEAD}:6379")
    until("Ray to return again", lambda: host in ray_hosts())
    cluster.close()
    assert not os.listdir(SCRATCH / "data"), "`close` has left data behind"
