"""A night against SeaweedFS, a real S3 server that checks signatures and rights. conda-forge has it."""

import io
import json
import os
import subprocess
from collections.abc import Callable
from pathlib import Path

import boto3
import botocore.exceptions
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

from .rigs import SCRATCH, Cluster, until

RIGHTS = {"admin": ["Admin", "Read", "Write", "List"], "reader": ["Read"]}


def use_profile(name: str) -> None:
    """Leaves later processes nothing but files to find their keys and their endpoint in."""
    for variable in [it for it in os.environ if it.startswith("AWS_")]:
        del os.environ[variable]
    settings = "region = us-east-1\nendpoint_url = http://127.0.0.1:8333\n"
    keys = f"aws_access_key_id = {name}\naws_secret_access_key = {name}-secret\n"
    (SCRATCH / name).write_text(f"[profile {name}]\n{settings}{keys}")
    os.environ.update(AWS_PROFILE=name, AWS_CONFIG_FILE=str(SCRATCH / name))
    os.environ.update(AWS_SHARED_CREDENTIALS_FILE=os.devnull, AWS_METADATA_ENDPOINT="http://127.0.0.1:1")


class Lake:
    """The bucket `lake` on a fresh server."""

    def __init__(self) -> None:
        identities = [
            {
                "name": name,
                "actions": actions,
                "credentials": [{"accessKey": name, "secretKey": f"{name}-secret"}],
            }
            for name, actions in RIGHTS.items()
        ]
        folder: Path = SCRATCH / "weed"
        folder.mkdir()
        (folder / "s3.json").write_text(json.dumps({"identities": identities}))
        flags = "-ip=127.0.0.1 -master.volumeSizeLimitMB=64 -volume.max=32 -volume.minFreeSpace=0 -s3"
        # Its parts call each other through sockets in /tmp, where they would meet any other server's.
        alone = 'cp "$(command -v weed)" . && mount -t tmpfs none /tmp'
        command = f"{alone} && exec ./weed server -dir=. -master.peers=none {flags} -s3.config=s3.json"
        log = (folder / "log").open("w")
        subprocess.Popen(["unshare", "--mount", "sh", "-c", command], cwd=folder, stderr=log)
        use_profile("admin")
        self.s3 = boto3.Session().client("s3")
        until("the server", self.create)

    def create(self) -> bool:
        try:
            self.s3.create_bucket(Bucket="lake")
        except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
            return False
        return True

    def put(self, key: str, body: bytes) -> None:
        self.s3.put_object(Bucket="lake", Key=key, Body=body)

    def table(self, folder: str) -> pa.Table:
        """The rows of a folder that holds one whole table and nothing else."""
        listing = self.s3.list_objects_v2(Bucket="lake", Prefix=f"{folder}/")
        marker, *parts = sorted(it["Key"] for it in listing["Contents"])
        assert marker == f"{folder}/_SUCCESS", f"{marker} is left over, or the marker is missing"
        bodies = [self.s3.get_object(Bucket="lake", Key=key)["Body"].read() for key in parts]
        return pa.concat_tables(pq.read_table(io.BytesIO(body)) for body in bodies)


@pytest.mark.slow
@pytest.mark.needs("weed")
def test_a_night_on_a_real_server() -> None:
    lake = Lake()
    check_partitions_and_results(lake)
    check_tables_with_logs()
    check_a_reader_who_may_not_list(lake)


def check_partitions_and_results(lake: Lake) -> None:
    for day in (1, 2, 3):
        lake.put(f"payments/day=2026-03-0{day}/a.csv", f"src,dst\n{day},{day + 1}\n".encode())
    cluster = Cluster(2)
    window = ["--edges", "s3://lake/pay*/day=2026-*", "--edge-where", "day >= '2026-03-02'"]
    for _ in range(2):
        assert cluster.json("load", "g", *window)["edges"] == 2, "the window has other edges"
    for job, (algorithm, column) in enumerate([("cc", "component"), ("pagerank", "rank")], 1):
        cluster.run("submit", "g", cluster.batch({"name": "a", "algorithm": algorithm}), "--wait")
        for command in [
            ("export", job, "--to", "s3://lake/out"),
            ("result", job, "--out", "s3://lake/out/a"),
        ] * 2:
            cluster.run(*command)
            table = lake.table("out/a")
            assert sorted(table["id"].to_pylist()) == [2, 3, 4], (
                f"rows are missing or doubled after {command}"
            )
            assert column in table.column_names, f"the earlier table is there after {command}"

    # The server goes on listing the prefixes that it has had below a folder.
    cluster.run("export", 2, "--to", "s3://lake/emptied")
    for file in lake.s3.list_objects_v2(Bucket="lake", Prefix="emptied/")["Contents"]:
        lake.s3.delete_object(Bucket="lake", Key=file["Key"])
    joined = cluster.attempt("export", 2, "--to", "s3://lake/emptied", "--join")
    assert joined.returncode == 0, f"an emptied folder is refused: {joined.stderr}"

    lake.put("out/_delta_log/0.json", b"{}")
    refused = cluster.attempt("export", 1, "--to", "s3://lake/out")
    assert "Delta table" in refused.stderr and "rank" in lake.table("out/a").column_names, (
        "the table was changed"
    )


def check_tables_with_logs() -> None:
    """Each library writes to the server itself, and every version is loaded like the last."""
    places = ["a b", "a/b", "100%", "%41", "a+b=c", "ü?#", "NULL", None]
    endpoint = "http://127.0.0.1:8333"
    keys = {"access_key_id": "admin", "secret_access_key": "admin-secret", "region": "us-east-1"}
    options = {**keys, "endpoint": endpoint, "allow_http": "true"}
    settings = {f"s3.{name.replace('_', '-')}": value for name, value in options.items()}

    def payments(first: int) -> pa.Table:
        return pa.table({"src": range(first, first + 16), "dst": [0] * 16, "pay place": places * 2})

    def write(rows: pa.Table) -> None:
        write_deltalake(
            "s3://lake/delta", rows, mode="append", partition_by="pay place", storage_options=options
        )

    def delta() -> DeltaTable:
        return DeltaTable("s3://lake/delta", storage_options=options)

    catalog = SqlCatalog("lake", uri="sqlite:///:memory:", warehouse="s3://lake/iceberg", **settings)
    catalog.create_namespace("bank")
    iceberg = catalog.create_table("bank.payments", payments(0).schema)
    iceberg.append(payments(100))
    iceberg.update_spec().add_identity("pay place").commit()
    steps: list[Callable[[], object]] = [
        lambda: write(payments(200)),
        lambda: iceberg.append(payments(300)),
        lambda: write(payments(400)),
        lambda: (delta().delete("src % 3 = 0"), delta().create_checkpoint()),
        lambda: iceberg.delete("src > 110 AND src < 303"),
        lambda: (delta().optimize.compact(), delta().vacuum(0, False, False)),
    ]
    where = "where = '''\"pay place\" <> '100%' '''"
    spec = SCRATCH / "spec.toml"
    cluster = Cluster(2)
    for night, step in enumerate(steps, 1):
        step()
        paths = ["s3://lake/delta", iceberg.metadata_location]
        spec.write_text("".join(f'[[edges]]\npath = "{path}"\n{where}\n' for path in paths))
        graph = cluster.json("load", f"n{night}", "--spec", spec, "--like", f"n{night - 1}")
        assert (graph["reused"]["input_bytes"] > 0) == (night > 1), f"night {night} read unchanged files"
        out = SCRATCH / f"night-{night}"
        cluster.run("submit", f"n{night}", cluster.batch({"name": "a", "algorithm": "degree"}), "--out", out)
        rows = delta().to_pyarrow_table().to_pylist() + iceberg.scan().to_arrow().to_pylist()
        payers = [row["src"] for row in rows if row["pay place"] not in ("100%", None)]
        loaded = pq.read_table(out / "a")["id"].to_pylist()
        assert sorted(loaded) == [0, *sorted(payers)], f"night {night} has other rows than the libraries read"


def check_a_reader_who_may_not_list(lake: Lake) -> None:
    lake.put("in/edges.csv", b"src,dst\n1,2\n")
    use_profile("reader")
    cluster = Cluster(2)
    assert cluster.json("load", "g", "--edges", "s3://lake/in/edges.csv")["edges"] == 1, "the edge is missing"
    refused = cluster.attempt("load", "h", "--edges", "s3://lake/in/")
    assert "denied access" in refused.stderr, f"the cause is not named: {refused.stderr}"
