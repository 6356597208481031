"""One machine of three cannot reach S3, though the others can."""

import os

import boto3
import pytest
from moto.server import ThreadedMotoServer

from .rigs import Cluster


@pytest.mark.xfail(reason="a node's failure to read S3 counts as a fault of the input")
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
