"""The leader cannot reach S3 or a shared folder, though other machines can."""

import io
import os
import re
import shlex
import signal
import subprocess
import threading
import time
from collections.abc import Sequence
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import boto3
import flask
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from audit.testbed import network
from deltalake import write_deltalake
from moto.s3.responses import S3Response
from moto.server import ThreadedMotoServer
from pyiceberg.catalog.sql import SqlCatalog

from .rigs import SCRATCH, Cluster, Machines, require, until, write_file

DELEGATES = "so another takes over"


def start_s3(address: str):
    """Serves the bucket `graphs`, with `edges.csv` in it."""
    ThreadedMotoServer(address, port=5000, verbose=False).start()
    os.environ.update(AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret", AWS_DEFAULT_REGION="us-east-1")
    os.environ["AWS_ENDPOINT_URL"] = f"http://{address}:5000"
    s3 = boto3.client("s3")
    s3.create_bucket(Bucket="graphs")
    s3.put_object(Bucket="graphs", Key="edges.csv", Body=b"src,dst\n1,2\n")


class Refusal(BaseHTTPRequestHandler):
    """An S3 that knows nobody's credentials."""

    def do_GET(self):
        body = b"<Error><Code>InvalidAccessKeyId</Code></Error>"
        self.send_response(403)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    do_HEAD = do_GET


def delegations(cluster: Machines) -> int:
    return sum((SCRATCH / f"{head.name}.log").read_text().count(DELEGATES) for head in cluster.heads)


def assert_a_load_succeeds(cluster: Machines):
    load = cluster.attempt("load", "g", "--edges", "s3://graphs/edges.csv", seconds=150)
    assert load.returncode == 0, f"the load failed, or had not ended: {load.stderr[-200:]}"


def cut_from_s3(heads):
    return network.filtered(None, [head.address for head in heads], "tcp dport 5000 drop")


@pytest.mark.slow
@pytest.mark.needs("etcd", "nft")
def test_a_leader_that_alone_cannot_reach_s3_has_a_node_survey():
    start_s3(network.CLIENTS)
    cluster = Machines(2)
    until("the standbys", lambda: [it["state"] for it in cluster.status()["coordinators"]] == ["up"] * 3)
    with cut_from_s3([until("a leader", cluster.leader)]):
        assert_a_load_succeeds(cluster)


@pytest.mark.slow
@pytest.mark.needs("etcd", "nft")
def test_a_node_reads_the_logs_of_tables_that_the_leader_cannot_reach() -> None:
    start_s3(network.CLIENTS)
    s3 = boto3.client("s3")
    lake = SCRATCH / "lake"
    rows = pa.table({"src": [1, 2, 3], "dst": [4, 5, 6]})
    write_deltalake(lake / "delta", rows[:1])
    catalog = SqlCatalog("lake", uri="sqlite:///:memory:", warehouse=lake.as_uri())
    catalog.create_namespace("bank")
    table = catalog.create_table("bank.payments", rows.schema)
    table.append(rows[1:])
    for file in filter(Path.is_file, lake.rglob("*")):
        s3.put_object(Bucket="graphs", Key=str(file.relative_to(lake)), Body=file.read_bytes())
    cluster = Machines(2)
    committed = table.metadata_location.replace(lake.as_uri(), "s3://graphs")
    tables = ["--edges", "s3://graphs/delta", "--edges", committed]
    with cut_from_s3(cluster.heads):
        assert cluster.json("load", "g", *tables)["edges"] == 3, "some rows are missing"


@pytest.mark.slow
@pytest.mark.needs("etcd", "nft")
def test_a_leader_whose_credentials_alone_are_refused_has_a_node_survey():
    start_s3(network.CLIENTS)
    cluster = Machines(2)
    until("the standbys", lambda: [it["state"] for it in cluster.status()["coordinators"]] == ["up"] * 3)
    threading.Thread(
        target=ThreadingHTTPServer((network.CLIENTS, 5001), Refusal).serve_forever, daemon=True
    ).start()
    leader = until("a leader", cluster.leader)
    chain = "type nat hook prerouting priority -100;"
    rule = f"ip saddr {leader.address} tcp dport 5000 dnat to {network.CLIENTS}:5001;"
    diverted = subprocess.run(["nft", f"table ip refusal {{ chain divert {{ {chain} {rule} }}; }}"])
    require(diverted.returncode == 0, "connections cannot be diverted")
    assert_a_load_succeeds(cluster)


@pytest.mark.slow
@pytest.mark.needs("etcd", "root")
def test_a_leader_on_which_alone_a_shared_folder_hangs_has_a_node_publish():
    shared = SCRATCH / "shared"
    (shared / "earlier").mkdir(parents=True)
    # Each process gets mounts of its own.
    inside = network.inside
    network.inside = lambda name: [*inside(name), "unshare", "--mount"]
    cluster = Machines(2)
    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    cluster.run("submit", "g", cluster.batch({"name": "cc", "algorithm": "cc"}), "--wait")

    leader = next(process for process in cluster.status()["coordinators"] if process["leader"])
    require(os.path.exists("/dev/fuse"), "there is no FUSE")
    server = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={server},rootmode=40000,user_id=0,group_id=0"
    mount = ["mount", "-i", "-t", "fuse", "-o", options, "dead", shared]
    mounted = subprocess.run(["nsenter", f"--mount=/proc/{leader['pid']}/ns/mnt", *mount], pass_fds=[server])
    require(mounted.returncode == 0, "FUSE cannot be mounted")
    export = cluster.attempt("export", cluster.job("cc")["id"], "--to", shared / "night", seconds=170)
    assert export.returncode == 0, f"the export failed, or had not ended: {export.stderr[-200:]}"
    assert (shared / "night/cc/_SUCCESS").exists(), "the table is missing"


@pytest.mark.slow
@pytest.mark.needs("etcd", "nft")
def test_no_node_takes_over_a_bucket_that_is_missing_or_that_none_reaches():
    start_s3(network.CLIENTS)
    cluster = Machines(2)

    leader = until("a leader", cluster.leader)

    def keep_loading(path: str):
        end = time.monotonic() + 50
        while time.monotonic() < end:
            cluster.attempt("load", "g", "--edges", path, seconds=15)
            time.sleep(1)
        assert not delegations(cluster), f"a node took over {path}"
        assert cluster.leader() == leader, f"the lead moved for {path}"

    keep_loading("s3://missing/edges.csv")
    with cut_from_s3(cluster.heads + cluster.workers):
        keep_loading("s3://graphs/edges.csv")


def assert_waits_out_an_outage(cluster: Cluster, *command):
    """Runs a command on a new coordinator, which alone finds nothing at its endpoint for the first 40 s."""
    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:5001"
    cluster.restart_coordinator()
    until("the nodes to return", lambda: all(node["state"] == "up" for node in cluster.nodes()))
    # All servers of one process have the same buckets.
    threading.Timer(40, ThreadedMotoServer("127.0.0.1", port=5001, verbose=False).start).start()
    ran = cluster.attempt(*command, seconds=150)
    assert ran.returncode == 0, f"it failed, or had not ended: {ran.stderr[-200:]}"


@pytest.mark.slow
def test_a_load_waits_for_the_only_coordinator_to_reach_s3_for_the_first_time():
    start_s3("127.0.0.1")
    assert_waits_out_an_outage(Cluster(2), "load", "g", "--edges", "s3://graphs/edges.csv")


@pytest.mark.slow
def test_an_export_waits_for_the_only_coordinator_to_reach_s3_for_the_first_time():
    start_s3("127.0.0.1")
    cluster = Cluster(2)
    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    cluster.run("submit", "g", cluster.batch({"name": "cc", "algorithm": "cc"}), "--wait")
    assert_waits_out_an_outage(cluster, "export", cluster.job("cc")["id"], "--to", "s3://graphs/night")


@pytest.mark.slow
def test_a_load_goes_on_although_the_only_coordinator_cannot_reach_s3():
    start_s3("127.0.0.1")
    cluster = Cluster(3)

    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:1"
    cluster.restart_coordinator()
    until("the nodes to return", lambda: all(node["state"] == "up" for node in cluster.nodes()))
    load = cluster.attempt("load", "g", "--edges", "s3://graphs/edges.csv", seconds=150)
    assert load.returncode == 0, f"the load failed, or had not ended: {load.stderr[-200:]}"


def assert_a_user_has_a_night(cluster: Cluster, edges: str, out: str) -> None:
    """A user loads and exports twice, so that a table is replaced too."""
    token = cluster.user("ann")
    commands = [("load", "g", "--edges", edges)]
    for job, algorithm in [(1, "cc"), (2, "pagerank")]:
        batch = cluster.batch({"name": "a", "algorithm": algorithm})
        commands += [("submit", "g", batch, "--wait"), ("export", job, "--to", out)]
    for command in commands:
        ran = cluster.attempt(*command, token=token, seconds=60)
        assert ran.returncode == 0, f"{command[0]} failed, or had not ended: {ran.stderr[-200:]}"


@pytest.mark.slow
def test_a_user_has_a_night_although_the_only_coordinator_cannot_reach_s3() -> None:
    start_s3("127.0.0.1")
    cluster = Cluster(3, "--load-root", "s3://graphs", "--export-root", "s3://graphs/out")
    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:1"
    cluster.restart_coordinator()
    until("the nodes to return", lambda: all(node["state"] == "up" for node in cluster.nodes()))
    assert_a_user_has_a_night(cluster, "s3://graphs/e*.csv", "s3://graphs/out/ann")
    s3 = boto3.client("s3", endpoint_url="http://127.0.0.1:5000")
    owner, marker, *parts = (
        it["Key"] for it in s3.list_objects_v2(Bucket="graphs", Prefix="out/")["Contents"]
    )
    assert (owner, marker) == ("out/ann/.owner-ann", "out/ann/a/_SUCCESS"), (
        "something is missing or left over"
    )
    tables = [
        pq.read_table(io.BytesIO(s3.get_object(Bucket="graphs", Key=key)["Body"].read())) for key in parts
    ]
    assert sum(len(table["rank"]) for table in tables) == 2, "rows are missing or doubled"


@pytest.mark.slow
@pytest.mark.needs("ss")
def test_a_node_that_freezes_while_it_publishes_for_the_leader_is_replaced_and_spoils_nothing() -> None:
    start_s3("127.0.0.1")
    cluster = Cluster(3)
    cluster.run("load", "g", "--edges", write_file("".join(f"{vertex},0\n" for vertex in range(100))))
    cluster.run("submit", "g", cluster.batch({"name": "cc", "algorithm": "cc"}), "--wait")
    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:1"
    cluster.restart_coordinator()
    until("the nodes to return", lambda: all(node["state"] == "up" for node in cluster.nodes()))
    serve = S3Response._key_response
    frozen: list[int] = []

    def freeze_at_the_third_file(response: Any, *arguments: Any) -> Any:
        if (
            not frozen
            and response.method == "PUT"
            and re.search(r"cc/part-.*-00002-", response.parse_key_name())
        ):
            port = flask.request.environ["REMOTE_PORT"]
            sockets = subprocess.check_output(["ss", "-tnpH", f"sport = :{port}"], text=True)
            frozen.append(int(re.findall(r"pid=(\d+)", sockets)[0]))
            os.kill(frozen[0], signal.SIGSTOP)
        return serve(response, *arguments)

    def assert_one_whole_table(when: str) -> None:
        s3 = boto3.client("s3", endpoint_url="http://127.0.0.1:5000")
        listing = s3.list_objects_v2(Bucket="graphs", Prefix="out/cc/", Delimiter="/")
        marker, *parts = (it["Key"] for it in listing["Contents"] if "/." not in it["Key"])
        bodies = [s3.get_object(Bucket="graphs", Key=key)["Body"].read() for key in parts]
        ids = sorted(it for body in bodies for it in pq.read_table(io.BytesIO(body))["id"].to_pylist())
        assert (marker, ids) == ("out/cc/_SUCCESS", list(range(100))), f"the table is not whole {when}"

    pytest.MonkeyPatch().setattr(S3Response, "_key_response", freeze_at_the_third_file)
    export = cluster.attempt("export", cluster.job("cc")["id"], "--to", "s3://graphs/out", seconds=150)
    assert export.returncode == 0, f"the export failed, or had not ended: {export.stderr[-200:]}"
    require(bool(frozen), "no node was frozen")
    assert_one_whole_table("after the export")
    os.kill(frozen[0], signal.SIGCONT)
    time.sleep(10)
    assert_one_whole_table("after the node woke")


def assert_a_night_beside_a_mount(mount: str, descriptors: Sequence[int] = ()) -> None:
    """Only the coordinator has this `mount` over the shared folder, which the user reaches through a link."""
    shared = SCRATCH / "shared"
    shared.mkdir()
    (shared / "edges.csv").write_text("src,dst\n1,2\n")
    link = SCRATCH / "link"
    link.symlink_to(shared)
    cluster = Cluster(3, "--load-root", link, "--export-root", link)
    coordinator = cluster.coordinator()
    cluster.kill(coordinator)
    script = f"mount -i {mount} {shared}; exec {shlex.join(coordinator['command'])}"
    subprocess.Popen(["unshare", "--mount", "sh", "-ec", script], pass_fds=descriptors)
    until("the nodes to return", lambda: all(node["state"] == "up" for node in cluster.nodes()))
    assert_a_user_has_a_night(cluster, f"{link}/edges.csv", f"{link}/ann")
    assert (shared / "ann/a/_SUCCESS").exists(), "the table is missing"
    assert len(pq.read_table(shared / "ann/a")["rank"]) == 2, "rows are missing or doubled"


@pytest.mark.slow
def test_a_user_has_a_night_although_the_shared_folder_hangs_on_the_only_coordinator() -> None:
    require(os.path.exists("/dev/fuse"), "there is no FUSE")
    server = os.open("/dev/fuse", os.O_RDWR)
    assert_a_night_beside_a_mount(
        f"-t fuse -o fd={server},rootmode=40000,user_id=0,group_id=0 dead", [server]
    )


@pytest.mark.slow
def test_a_user_has_a_night_although_the_only_coordinator_lacks_the_shared_folder() -> None:
    assert_a_night_beside_a_mount("-t tmpfs none")
