"""A real S3 server on loopback, with one bucket."""

import functools
import io
import json
import os
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
import botocore.exceptions
import pyarrow.parquet as pq

from .tables import Input

BUCKET = "lake"
START_SECONDS = 120


def client() -> Any:
    return boto3.Session().client("s3")


client_of_process = functools.cache(client)


def start(folder: Path) -> None:
    """It ends with this program's namespaces. Later processes find it through the environment."""
    for variable in [it for it in os.environ if it.startswith("AWS_")]:
        del os.environ[variable]
    os.environ.update(AWS_ACCESS_KEY_ID="night", AWS_SECRET_ACCESS_KEY="secret", AWS_REGION="us-east-1")
    os.environ.update(AWS_ENDPOINT_URL="http://127.0.0.1:8333", AWS_EC2_METADATA_DISABLED="true")
    os.environ.update(AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull)
    keys = [{"accessKey": "night", "secretKey": "secret"}]
    identity = {"name": "night", "actions": ["Admin", "Read", "Write", "List"], "credentials": keys}
    folder.mkdir()
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    flags = "-ip=127.0.0.1 -master.peers=none -volume.max=64 -volume.minFreeSpace=0 -s3 -s3.config=s3.json"
    # Its parts call each other through sockets in /tmp, where they would meet any other server's.
    command = f'cp "$(command -v weed)" . && mount -t tmpfs none /tmp && exec ./weed server -dir=. {flags}'
    with (folder / "log").open("w") as log:
        server = subprocess.Popen(["unshare", "--mount", "sh", "-c", command], cwd=folder, stderr=log)
    deadline = time.monotonic() + START_SECONDS
    while True:
        try:
            client().create_bucket(Bucket=BUCKET)
            return
        except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
            if server.poll() is not None or time.monotonic() > deadline:
                raise SystemExit(f"weed did not start: {(folder / 'log').read_text()[-2000:]}") from None
            time.sleep(1)


def _put(tables: Input, number: int) -> int:
    key, table = tables.file(number)
    body = io.BytesIO()
    pq.write_table(table, body, store_schema=False, use_dictionary=False)
    client_of_process().put_object(Bucket=BUCKET, Key=key, Body=body.getvalue())
    return body.tell()


def fill(tables: Input) -> int:
    """Returns how many bytes the files have."""
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        files = range(tables.vertex_files + tables.edge_files)
        return sum(pool.map(functools.partial(_put, tables), files, chunksize=16))


def download(prefix: str, folder: Path) -> None:
    s3 = client()

    def get(key: str) -> None:
        path = folder / key.removeprefix(f"{prefix}/")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(s3.get_object(Bucket=BUCKET, Key=key)["Body"].read())

    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=f"{prefix}/")
    keys = [it["Key"] for page in pages for it in page["Contents"] if not it["Key"].endswith("/")]
    list(ThreadPoolExecutor(8).map(get, keys))
