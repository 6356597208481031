"""One machine of three cannot reach S3 or a shared folder, though the others can."""

import os

import boto3
import pytest
from moto.server import ThreadedMotoServer

from .rigs import SCRATCH, Cluster, until, write_file


@pytest.mark.slow
def test_a_load_goes_on_without_a_machine_that_cannot_reach_s3():
    ThreadedMotoServer("127.0.0.1", port=5000, verbose=False).start()
    os.environ.update(AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret", AWS_DEFAULT_REGION="us-east-1")
    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:5000"
    s3 = boto3.client("s3")
    s3.create_bucket(Bucket="graphs")
    for part in range(30):
        s3.put_object(Bucket="graphs", Key=f"edges/{part}.csv", Body=f"src,dst\n{part},{part + 1}\n".encode())
    cluster = Cluster(3)

    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:1"
    cluster.restart_node(0)
    load = cluster.attempt("load", "g", "--edges", "s3://graphs/edges", seconds=150)
    assert load.returncode == 0, f"the load failed, or had not ended: {load.stderr[-200:]}"


def test_an_export_goes_on_without_a_machine_that_cannot_reach_s3():
    ThreadedMotoServer("127.0.0.1", port=5000, verbose=False).start()
    os.environ.update(AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret", AWS_DEFAULT_REGION="us-east-1")
    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:5000"
    boto3.client("s3").create_bucket(Bucket="results")
    cluster = Cluster(3)
    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:1"
    cluster.restart_node(0)

    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    cluster.run("submit", "g", cluster.batch({"name": "cc", "algorithm": "cc"}), "--wait")
    export = cluster.attempt("export", cluster.job("cc")["id"], "--to", "s3://results/night")
    assert export.returncode == 0, f"the export failed: {export.stderr[-200:]}"


def test_a_load_and_an_export_go_on_without_a_machine_that_lacks_the_shared_folder():
    shared = SCRATCH / "shared"
    (shared / "edges").mkdir(parents=True)
    for part in range(30):
        (shared / f"edges/{part}.csv").write_text(f"src,dst\n{part},{part + 1}\n")
    cluster = Cluster(3)
    node = cluster.nodes()[0]
    cluster.kill(node)
    until("a node to be missed", lambda: cluster.nodes()[0]["state"] != "up")
    hide = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs none {shared} && exec "$@"', "sh"]
    cluster.revive({"command": hide + node["command"]})
    until("a node to return", lambda: cluster.nodes()[0]["state"] == "up")

    load = cluster.attempt("load", "g", "--edges", shared / "edges")
    assert load.returncode == 0, f"the load failed: {load.stderr[-200:]}"
    assert cluster.json("graphs")[0]["edges"] == 30, "edges are missing"
    cluster.run("submit", "g", cluster.batch({"name": "cc", "algorithm": "cc"}), "--wait")
    export = cluster.attempt("export", cluster.job("cc")["id"], "--to", shared / "night")
    assert export.returncode == 0, f"the export failed: {export.stderr[-200:]}"
