"""The leader cannot reach S3, though every node can."""

import os

import boto3
import pytest
from moto.server import ThreadedMotoServer

from .rigs import Cluster, until


@pytest.mark.xfail(reason="only the leader surveys a load's input")
def test_a_load_goes_on_although_the_leader_cannot_reach_s3():
    ThreadedMotoServer("127.0.0.1", port=5000, verbose=False).start()
    os.environ.update(AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret", AWS_DEFAULT_REGION="us-east-1")
    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:5000"
    s3 = boto3.client("s3")
    s3.create_bucket(Bucket="graphs")
    s3.put_object(Bucket="graphs", Key="edges.csv", Body=b"src,dst\n1,2\n")
    cluster = Cluster(3)

    os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:1"
    cluster.restart_coordinator()
    until("the nodes to return", lambda: all(node["state"] == "up" for node in cluster.nodes()))
    load = cluster.attempt("load", "g", "--edges", "s3://graphs/edges.csv", seconds=150)
    assert load.returncode == 0, f"the load failed, or had not ended: {load.stderr[-200:]}"
