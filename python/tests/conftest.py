"""These tests use the installed package and its binary. `scripts/test` installs them with `pip install .`."""

import json
import os
import subprocess
import sys
import urllib.request
from pathlib import Path

import boto3
import pytest
from moto.server import ThreadedMotoServer

import phantom


@pytest.fixture(scope="session")
def cluster():
    with phantom.local(nodes=3, threads=1, memory="1GiB") as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def replacing(monkeypatch):
    """Tests use their folders again and again."""
    monkeypatch.setenv("PHANTOM_REPLACE", "1")


@pytest.fixture
def name(request):
    """A snapshot name that no other test has."""
    return "".join(letter if letter.isalnum() else "-" for letter in request.node.name)[-50:].strip("-")


@pytest.fixture
def isolated():
    """Runs a script with a network of its own that has only loopback, and ends whatever it leaves running."""

    def run(script, *arguments):
        namespaces = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        if os.geteuid() != 0:
            namespaces.append("--map-root-user")
        command = [sys.executable, Path(__file__).with_name(script), *arguments]
        subprocess.run(
            [*namespaces, "sh", "-ec", 'ip link set lo up; "$@"', "sh", *command], check=True, timeout=600
        )

    return run


@pytest.fixture(scope="module")
def s3():
    """A client of a server with one bucket and one user, whose credentials are in the environment."""
    server = ThreadedMotoServer("127.0.0.1", port=0, verbose=False)
    server.start()
    url = f"http://127.0.0.1:{server.get_host_and_port()[1]}"

    def tell(action: str, body: bytes) -> None:
        request = urllib.request.Request(f"{url}/moto-api/{action}", body, {"Content-Type": "text/plain"})
        urllib.request.urlopen(request).close()

    # All servers of a process share their state. The body says how many requests may still go unsigned.
    tell("reset", b"")
    tell("reset-auth", b"inf")
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("AWS_ENDPOINT_URL", url)
        environment.setenv("AWS_DEFAULT_REGION", "us-east-1")
        iam = boto3.client("iam", aws_access_key_id="setup", aws_secret_access_key="setup")
        iam.create_user(UserName="analyst")
        policy = {
            "Version": "2012-10-17",
            "Statement": [{"Effect": "Allow", "Action": "s3:*", "Resource": "*"}],
        }
        iam.put_user_policy(UserName="analyst", PolicyName="s3", PolicyDocument=json.dumps(policy))
        key = iam.create_access_key(UserName="analyst")["AccessKey"]
        environment.setenv("AWS_ACCESS_KEY_ID", key["AccessKeyId"])
        environment.setenv("AWS_SECRET_ACCESS_KEY", key["SecretAccessKey"])
        tell("reset-auth", b"0")
        client = boto3.Session().client("s3")
        client.create_bucket(Bucket="graphs")
        client.put_object(Bucket="graphs", Key="small.csv", Body=b"1,2\n2,3\n")
        yield client
    server.stop()
