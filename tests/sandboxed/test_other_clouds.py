"""Nights against Azurite, fake-gcs-server and Iceberg's REST catalogue, and a model of Google's API."""

import io
import os
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.catalog.sql import SqlCatalog

from .rigs import SCRATCH, Cluster
from .rigs.clouds import Azurite, FakeGcs, forget_clouds, serve
from .rigs.google import GoogleModel

DEGREE = {"name": "a", "algorithm": "degree"}


def table_in(lake: Azurite | GoogleModel, folder: str) -> pa.Table:
    """The rows of a folder that holds one whole table and nothing else."""
    objects = lake.objects(folder)
    assert objects.pop("_SUCCESS", None) == b"", f"the marker is missing beside {list(objects)}"
    assert all(name.endswith(".parquet") for name in objects), f"something is left over in {list(objects)}"
    return pa.concat_tables(pq.read_table(io.BytesIO(body)) for body in objects.values())


def ids_of(cluster: Cluster, graph: str) -> list[int]:
    cluster.run("submit", graph, cluster.batch(DEGREE), "--out", SCRATCH / graph)
    return sorted(pq.read_table(SCRATCH / graph / "a")["id"].to_pylist())


def check_loads(lake: Azurite | FakeGcs) -> Cluster:
    """Partitions, globs, logs and roots."""
    for day in (1, 2, 3):
        lake.put(f"open/payments/day=2026-03-0{day}/a b+%41.csv", f"src,dst\n{day},{day + 1}\n".encode())
    lake.put("open-not/edges.csv", b"src,dst\n1,2\n")
    roots = ["--load-root", f"{lake.url}/open", "--export-root", f"{lake.url}/out"]
    cluster = Cluster(2, *roots)
    ann = cluster.user("ann")
    window = ["--edges", f"{lake.url}/open/pay*/day=2026-*", "--edge-where", "day >= '2026-03-02'"]
    for _ in range(2):
        assert cluster.json("load", "hers", *window, token=ann)["edges"] == 2, "the window has other edges"
    for outside in ["open-not/edges.csv", "open/../open-not/edges.csv", "open/%2e%2e/open-not"]:
        refused = cluster.attempt("load", "h", "--edges", f"{lake.url}/{outside}", token=ann)
        assert "root" in refused.stderr, f"{outside} is not refused: {refused.stderr}"

    lake.put("open/payments/day=2026-03-03/a b+%41.csv", b"src,dst\n3,5\n")
    graph = cluster.json("load", "g", *window, "--like", "hers")
    assert ids_of(cluster, "g") == [2, 3, 5], f"an object that kept its size was not read again: {graph}"
    cluster.run("verify", cluster.batch(DEGREE), *window, "--results", SCRATCH / "g")

    rows = pa.table({"src": range(10, 16), "dst": [0] * 6, "place": ["a b", "100%", "ü?#"] * 2})
    write_deltalake(SCRATCH / "delta", rows, partition_by="place")
    DeltaTable(SCRATCH / "delta").delete("src = 11")
    catalog = SqlCatalog("lake", uri="sqlite:///:memory:", warehouse=f"file://{SCRATCH}/iceberg")
    catalog.create_namespace("bank")
    iceberg = catalog.create_table("bank.payments", rows.schema)
    iceberg.append(rows)
    iceberg.delete("src = 11")
    for file in [*(SCRATCH / "delta").rglob("*"), *(SCRATCH / "iceberg").rglob("*")]:
        if file.is_file():
            lake.put(str(file.relative_to(SCRATCH)), file.read_bytes())
    metadata = Path(iceberg.metadata_location.removeprefix("file://")).relative_to(SCRATCH)
    for name, path in [("from-delta", "delta"), ("from-iceberg", metadata)]:
        cluster.run("load", name, "--edges", f"{lake.url}/{path}")
        assert ids_of(cluster, name) == [0, 10, 12, 13, 14, 15], f"{path} has other rows than were written"
    inside = cluster.attempt("load", "h", "--edges", f"{lake.url}/delta/place=*")
    assert "Delta table" in inside.stderr, f"files that hold deleted rows are not refused: {inside.stderr}"
    return cluster


def check_exports(lake: Azurite | GoogleModel, cluster: Cluster) -> None:
    """Tables replace each other, as the operator's and as a user's."""
    lake.put("edges.csv", b"src,dst\n2,3\n3,4\n")
    cluster.run("load", "small", "--edges", f"{lake.url}/edges.csv")
    ann, bob = cluster.user("ann"), cluster.user("bob")

    def job_of(algorithm: str, token: str) -> int:
        cluster.run(
            "submit", "small", cluster.batch({"name": "a", "algorithm": algorithm}), "--wait", token=token
        )
        return int(cluster.job("a")["id"])

    for algorithm, column in [("cc", "component"), ("pagerank", "rank")]:
        job = job_of(algorithm, ann)
        export = ("export", job, "--to", f"{lake.url}/out/a b")
        for command in [export, ("result", job, "--out", f"{lake.url}/out/a b/a")] * 2 + [export]:
            cluster.run(*command, token=ann)
            table = table_in(lake, "out/a b/a")
            assert sorted(table["id"].to_pylist()) == [2, 3, 4], (
                f"rows are missing or doubled after {command}"
            )
            assert column in table.column_names, f"the earlier table is there after {command}"
    job = job_of("cc", bob)
    for folder in ["out/a b", "out-not/bob"]:
        refused = cluster.attempt("export", job, "--to", f"{lake.url}/{folder}", token=bob)
        assert refused.returncode and "rank" in table_in(lake, "out/a b/a").column_names, f"{folder} is open"

    # A download of this size is sent in parts.
    large = cluster.json("load", "large", "--model", "chains", "--edges", 10**6)
    cluster.run(
        "submit", "large", cluster.batch({"name": "a", "algorithm": "degree"}), "--out", f"{lake.url}/big"
    )
    assert table_in(lake, "big/a").num_rows == large["vertices"], "rows are missing"


@pytest.mark.needs("azurite-blob")
def test_a_night_on_azurite() -> None:
    lake = Azurite()
    cluster = check_loads(lake)
    check_exports(lake, cluster)

    # A copy needs the signature in its source's URL too.
    del os.environ["AZURE_STORAGE_ACCOUNT_KEY"]
    os.environ["AZURE_STORAGE_SAS_TOKEN"] = lake.signature()
    cluster.run("result", 1, "--out", f"{lake.url}/signed")
    assert table_in(lake, "signed").num_rows == 3, "rows are missing"

    # Hadoop's other spellings lead to the same place, and a wrong key is named as the cause.
    cluster.run("load", "wasbs", "--edges", "wasbs://lake@bank.blob.core.windows.net/edges.csv")
    os.environ["AZURE_STORAGE_ACCOUNT_KEY"] = "d3Jvbmc="
    refused = cluster.attempt("result", 1, "--out", f"{lake.url}/never")
    assert "AZURE_" in refused.stderr and "d3Jvbmc" not in refused.stderr, (
        f"no cause is named: {refused.stderr}"
    )


@pytest.mark.needs("fake-gcs-server")
def test_loads_from_fake_gcs_which_is_refused_exports() -> None:
    lake = FakeGcs()
    cluster = check_loads(lake)
    for command in [("export", 1, "--to"), ("result", 1, "--out")]:
        refused = cluster.attempt(*command, f"{lake.url}/out/a")
        assert "`_SUCCESS` could not be kept true" in refused.stderr, f"no cause is named: {refused.stderr}"


def test_exports_to_a_model_of_google() -> None:
    lake = GoogleModel()
    check_exports(lake, Cluster(2, "--export-root", f"{lake.url}/out"))


@pytest.mark.needs("iceberg-rest")
def test_a_table_is_loaded_by_its_name_in_a_catalogue() -> None:
    forget_clouds()
    serve("rest", 8181, "iceberg-rest", CATALOG_WAREHOUSE=f"file://{SCRATCH}/warehouse")
    settings = {"uri": "http://127.0.0.1:8181", "credential": "ann:secret"}
    os.environ.update({f"PYICEBERG_CATALOG__BANK__{name.upper()}": it for name, it in settings.items()})
    catalog = RestCatalog("bank", **settings)
    catalog.create_namespace("eu.retail")
    rows = pa.table({"src": [1, 2, 3], "dst": [0, 0, 0]})
    table = catalog.create_table("eu.retail.payments", rows.schema)
    table.append(rows)
    first = table.metadata.current_snapshot_id
    table.delete("src = 2")

    cluster = Cluster(2, "--load-root", SCRATCH / "elsewhere")
    name = "iceberg://bank/eu.retail.payments"
    for graph, path, ids in [("now", name, [0, 1, 3]), ("then", f"{name}@{first}", [0, 1, 2, 3])]:
        cluster.run("load", graph, "--edges", path)
        assert ids_of(cluster, graph) == ids, f"{path} has other rows"
        cluster.run("verify", cluster.batch(DEGREE), "--edges", path, "--results", SCRATCH / graph)
    table.append(pa.table({"src": [4], "dst": [0]}))
    (SCRATCH / "spec.toml").write_text(f'[[edges]]\npath = "{name}"\n')
    cluster.run("load", "next", "--spec", SCRATCH / "spec.toml", "--like", "now")
    assert ids_of(cluster, "next") == [0, 1, 3, 4], "the last commit is missing"

    refused = cluster.attempt("load", "hers", "--edges", name, token=cluster.user("ann"))
    assert "root" in refused.stderr, f"a name leads out of the load roots: {refused.stderr}"
    missing = cluster.attempt("load", "none", "--edges", "iceberg://bank/eu.none")
    assert "does not exist" in missing.stderr, f"the cause is not named: {missing.stderr}"
