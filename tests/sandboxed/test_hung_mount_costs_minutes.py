"""A mount that the coordinator can use hangs on some nodes."""

import os
import shlex
import subprocess
import time

import pyarrow.parquet as pq
import pytest
from moto.server import ThreadedMotoServer

from .rigs import SCRATCH, Cluster, require, until, write_file
from .test_leader_cut_from_input import start_s3


def hang(shared, cluster: Cluster, nodes: list[dict]):
    """Has some nodes come back with mounts of their own, of which `shared` never answers."""
    for node in nodes:
        cluster.kill(node)

    def down() -> int:
        return sum(node["state"] != "up" for node in cluster.nodes())

    require(os.path.exists("/dev/fuse"), "there is no FUSE")
    server = os.open("/dev/fuse", os.O_RDWR)
    mount = f"mount -i -t fuse -o fd={server},rootmode=40000,user_id=0,group_id=0 dead {shared}"
    commands = " & ".join(shlex.join(node["command"]) for node in nodes)
    until("the nodes to be missed", lambda: down() >= len(nodes))
    subprocess.Popen(["unshare", "--mount", "sh", "-ec", f"{mount}; {commands}"], pass_fds=[server])
    until("the nodes to return", lambda: down() == 0)


@pytest.mark.slow
def test_a_sound_load_does_not_wait_for_one_that_hangs():
    shared = SCRATCH / "shared"
    shared.mkdir()
    (shared / "edges.csv").write_text("src,dst\n1,2\n")
    cluster = Cluster(2, "--memory", "1GiB")
    hang(shared, cluster, cluster.nodes())

    cluster.start("load", "hung", "--edges", shared / "edges.csv")
    time.sleep(2)

    load = cluster.attempt("load", "sound", "--edges", write_file("src,dst\n1,2\n"), seconds=30)
    assert load.returncode == 0, "the sound load had not ended after 30 s"


@pytest.mark.slow
def test_a_sound_load_gets_its_turn_within_a_minute_beside_one_that_hangs_after_its_first_rows():
    require(os.path.exists("/dev/fuse"), "there is no FUSE")
    shared = SCRATCH / "shared"
    shared.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "shared", shared], check=True)
    for vertex in (1, 2):
        (shared / f"{vertex}.csv").write_text(f"id\n{vertex}\n")
    # The nodes' endpoint is not there yet, so the load stops at its edges, which come before its vertices.
    start_s3("127.0.0.1")
    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:5001"
    cluster = Cluster(2, "--memory", "1GiB")
    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:5000"
    cluster.restart_coordinator()
    until("the nodes to return", lambda: all(node["state"] == "up" for node in cluster.nodes()))
    # What a new leader is asked for in its first seconds may be overdue at once.
    time.sleep(10)
    cluster.start("load", "hung", "--edges", "s3://graphs/edges.csv", "--vertices", shared)
    until("the load to start", lambda: cluster.logged("a load starts"))
    time.sleep(2)

    server = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={server},rootmode=40000,user_id=0,group_id=0"
    mounted = subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "dead", shared], pass_fds=[server])
    require(mounted.returncode == 0, "FUSE cannot be mounted")
    ThreadedMotoServer("127.0.0.1", port=5001, verbose=False).start()

    load = cluster.attempt("load", "sound", "--edges", write_file("src,dst\n1,2\n"), seconds=65)
    assert load.returncode == 0, "the sound load had not ended after 65 s"


@pytest.mark.slow
def test_an_export_goes_on_without_a_machine_on_which_alone_the_shared_folder_hangs():
    shared = SCRATCH / "shared"
    shared.mkdir()
    cluster = Cluster(3)
    hang(shared, cluster, cluster.nodes()[:1])
    cluster.run("load", "g", "--edges", write_file("".join(f"{vertex},0\n" for vertex in range(100))))
    cluster.run("submit", "g", cluster.batch({"name": "cc", "algorithm": "cc"}), "--wait")

    export = cluster.attempt("export", cluster.job("cc")["id"], "--to", shared / "night", seconds=150)
    assert export.returncode == 0, f"the export failed, or had not ended: {export.stderr[-200:]}"
    ids = pq.read_table(shared / "night/cc")["id"].to_pylist()
    assert sorted(ids) == list(range(100)), "rows are missing or doubled"
