"""What real S3 services do: they lack requests, take their time, and give rights to a part of a bucket."""

import io
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import boto3
import pyarrow.parquet as pq
import pytest
from moto.s3.models import S3Backend
from moto.s3.responses import S3Response
from moto.server import ThreadedMotoServer

import phantom


@pytest.fixture(scope="module")
def s3(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Any]:
    """A client of a server with the bucket `lake`. No credentials are sought off this machine."""
    server = ThreadedMotoServer("127.0.0.1", port=0, verbose=False)
    server.start()
    nowhere = tmp_path_factory.mktemp("aws") / "missing"
    with pytest.MonkeyPatch.context() as environment:
        for name, value in {
            "ENDPOINT_URL": f"http://127.0.0.1:{server.get_host_and_port()[1]}",
            "DEFAULT_REGION": "us-east-1",
            "ACCESS_KEY_ID": "cluster",
            "SECRET_ACCESS_KEY": "secret",
            "METADATA_ENDPOINT": "http://127.0.0.1:1",
            "CONFIG_FILE": nowhere,
            "SHARED_CREDENTIALS_FILE": nowhere,
        }.items():
            environment.setenv(f"AWS_{name}", str(value))
        # All servers of one process share the setting that checks signatures.
        environment.setattr("moto.settings.INITIAL_NO_AUTH_ACTION_COUNT", float("inf"))
        client = boto3.Session().client("s3")
        client.create_bucket(Bucket="lake")
        client.put_object(Bucket="lake", Key="in/small.csv", Body=b"src,dst\n1,2\n2,3\n")
        yield client
    server.stop()


@pytest.fixture(scope="module")
def cluster(s3: Any) -> Iterator[phantom.Cluster]:
    with phantom.local(nodes=2, threads=1, memory="1GiB") as cluster:
        cluster.load("g", "s3://lake/in/small.csv")
        yield cluster


def names(s3: Any, folder: str) -> list[str]:
    found = s3.list_objects_v2(Bucket="lake", Prefix=f"{folder}/").get("Contents", [])
    return [entry["Key"].removeprefix(f"{folder}/") for entry in found]


def test_results_are_replaced_on_a_server_that_removes_only_one_object_at_a_time(
    s3: Any, cluster: phantom.Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    refusal = 400, {}, "<Error><Code>NotImplemented</Code></Error>"
    monkeypatch.setattr(S3Response, "_bucket_response_delete_keys", lambda *_: refusal)
    graph = cluster.graph("g")
    graph.submit([{"name": "a", "algorithm": "cc"}]).export("s3://lake/single")
    for _ in range(2):
        graph.pagerank().save("s3://lake/single/a")
    assert names(s3, "single/a") == ["_SUCCESS", "result.parquet"]


def test_a_copy_may_take_longer_than_any_other_request(
    s3: Any, cluster: phantom.Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    serve = S3Response._key_response
    copies = []

    def serve_slowly(response: Any, *arguments: Any) -> Any:
        if "x-amz-copy-source" in response.headers and response.parse_key_name().endswith(".parquet"):
            copies.append(response.parse_key_name())
            time.sleep(6 if len(copies) == 1 else 0)
        return serve(response, *arguments)

    monkeypatch.setattr(S3Response, "_key_response", serve_slowly)
    monkeypatch.setenv("AWS_TIMEOUT", "4s")
    cluster.graph("g").cc().save("s3://lake/slow")
    assert copies == ["slow/result.parquet"]
    assert names(s3, "slow") == ["_SUCCESS", "result.parquet"]


@pytest.mark.parametrize("spoils_plain_copies", [False, True])
def test_a_server_that_spoils_copies_costs_no_table(
    s3: Any, cluster: phantom.Cluster, monkeypatch: pytest.MonkeyPatch, spoils_plain_copies: bool
) -> None:
    def table() -> list[str]:
        marker, *files = (it for it in names(s3, folder) if not it.startswith("."))
        bodies = [s3.get_object(Bucket="lake", Key=f"{folder}/{it}")["Body"].read() for it in files]
        assert marker == "_SUCCESS"
        return pq.read_table(io.BytesIO(bodies[0])).column_names

    def spoil(method: str) -> None:
        def call(backend: Any, *arguments: Any, **options: Any) -> Any:
            made = sound(backend, *arguments, **options)
            copy = made or backend.get_object("lake", arguments[2])
            copy.value = bytes(byte ^ 1 for byte in copy.value)
            return made

        sound = getattr(S3Backend, method)
        monkeypatch.setattr(S3Backend, method, call)

    folder = f"spoiling-{spoils_plain_copies}/a"
    graph = cluster.graph("g")
    graph.cc().save(f"s3://lake/{folder}")
    later = graph.submit([{"name": "a", "algorithm": "pagerank"}])
    spoil("upload_part_copy")
    if spoils_plain_copies:
        spoil("copy_object")
        with pytest.raises(phantom.PhantomError, match="keeps damaging its copies"):
            later.export(f"s3://lake/{folder[:-2]}", replace=True)
    else:
        later["a"].save(f"s3://lake/{folder}", replace=True)
    assert table() == ["id", "component" if spoils_plain_copies else "rank"]


def test_one_object_is_loaded_without_the_right_to_list(
    s3: Any, cluster: phantom.Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    message = "User: a is not authorized to perform: s3:ListBucket on resource: lake"
    refusal = 403, {}, f"<Error><Code>AccessDenied</Code><Message>{message}</Message></Error>"
    monkeypatch.setattr(S3Response, "_bucket_response", lambda *_: refusal)
    assert cluster.load("unlisted", "s3://lake/in/small.csv").edges == 2
    with pytest.raises(phantom.InvalidInput, match="must allow these credentials s3:ListBucket"):
        cluster.load("folder", "s3://lake/in")


def test_an_archived_object_is_not_blamed_on_the_keys(s3: Any, cluster: phantom.Cluster) -> None:
    s3.put_object(Bucket="lake", Key="cold.csv", Body=b"src,dst\n1,2\n", StorageClass="GLACIER")
    with pytest.raises(phantom.InvalidInput, match="cold.csv: it is archived"):
        cluster.load("cold", "s3://lake/cold.csv")


def test_a_profile_gives_the_keys_and_the_region(
    s3: Any, cluster: phantom.Cluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    job = cluster.graph("g").cc()
    (tmp_path / "credentials").write_text(
        "".join(
            f"[{name}]\naws_access_key_id = {name}-key\naws_secret_access_key = a/b+c=\n"
            for name in ["default", "night"]
        )
    )
    settings = "region = eu-west-1\ns3 =\n  max_queue_size = 9\n"
    profiles = ["default", "profile night", "profile role"]
    (tmp_path / "config").write_text("".join(f"# A comment\n[{name}]\n{settings}" for name in profiles))
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "credentials"))
    for name in ["ACCESS_KEY_ID", "SECRET_ACCESS_KEY", "DEFAULT_REGION"]:
        monkeypatch.delenv(f"AWS_{name}")
    serve = S3Response._key_response
    signers = set()

    def note_signer(response: Any, *arguments: Any) -> Any:
        key, _, region, *_ = response.headers["Authorization"].split("Credential=")[1].split("/")
        signers.add((key, region))
        return serve(response, *arguments)

    monkeypatch.setattr(S3Response, "_key_response", note_signer)
    job.save("s3://lake/profile")
    monkeypatch.setenv("AWS_PROFILE", "night")
    job.save("s3://lake/profile")
    assert signers == {("default-key", "eu-west-1"), ("night-key", "eu-west-1")}
    for name, clue in [("role", "has no keys"), ("typo", "AWS_PROFILE names `typo`")]:
        monkeypatch.setenv("AWS_PROFILE", name)
        with pytest.raises(phantom.PhantomError, match=clue):
            job.save("s3://lake/profile")

    monkeypatch.delenv("AWS_PROFILE")
    for setting in ["role_arn", "sso_session"]:
        (tmp_path / "config").write_text(f"[default]\nregion = eu-west-1\n{setting} = narrow\n")
        with pytest.raises(phantom.PhantomError, match="`default` has no keys that it acts with"):
            job.save("s3://lake/profile")

    (tmp_path / "credentials").unlink()
    for setting in ["role_arn", "sso_session", "credential_process"]:
        (tmp_path / "config").write_text(f"[default]\nregion = eu-west-1\n{setting} = narrow\n")
        with pytest.raises(phantom.PhantomError, match="`default` has no keys"):
            job.save("s3://lake/profile")


def test_a_glob_matches_objects_and_prefixes(s3: Any, cluster: phantom.Cluster) -> None:
    for number, key in enumerate(["jan/a.csv", "jan/b.csv", "feb/a.csv", "feb/deep/a.csv", "top.csv"]):
        s3.put_object(Bucket="lake", Key=f"t/{key}", Body=f"src,dst\n{number},9\n".encode())
    s3.put_object(Bucket="lake", Key="t/jan/", Body=b"")
    for number, (glob, edges) in enumerate(
        [("*.csv", 1), ("*/a.csv", 2), ("f*", 2), ("**/a.csv", 3), ("*", 5)]
    ):
        assert cluster.load(f"glob{number}", f"s3://lake/t/{glob}").edges == edges, glob
    with pytest.raises(phantom.InvalidInput, match="matches nothing"):
        cluster.load("none", "s3://lake/t/*.parquet")


def test_no_table_is_put_inside_another_in_a_bucket_that_lists_only_whole_folders(
    s3: Any, cluster: phantom.Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    serve = S3Response.list_objects_v2

    def as_a_directory_bucket(response: Any, *arguments: Any) -> Any:
        if not response.querystring.get("prefix", ["/"])[0].endswith("/"):
            return 400, {}, "<Error><Code>InvalidRequest</Code></Error>"
        return serve(response, *arguments)

    monkeypatch.setattr(S3Response, "list_objects_v2", as_a_directory_bucket)
    job = cluster.graph("g").submit([{"name": "a", "algorithm": "cc"}])["a"]
    job.export("s3://lake/directory")
    s3.delete_object(Bucket="lake", Key="directory/a/_SUCCESS")
    before = names(s3, "directory")
    with pytest.raises(phantom.InvalidInput, match="this folder is a table"):
        job.export("s3://lake/directory/a/inner")
    assert names(s3, "directory") == before


def versioned_bucket(s3: Any, name: str) -> None:
    s3.create_bucket(Bucket=name)
    s3.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})


def test_a_versioned_bucket_keeps_only_tables_and_sees_one_marker_made_for_each(
    s3: Any, cluster: phantom.Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    versioned_bucket(s3, "versioned")
    put, made = S3Backend.put_object, []

    def put_and_note(backend: Any, bucket_name: str, key_name: str, *arguments: Any, **options: Any) -> Any:
        made.append(key_name)
        return put(backend, bucket_name, key_name, *arguments, **options)

    monkeypatch.setattr(S3Backend, "put_object", put_and_note)
    published = set()
    for _ in range(3):
        cluster.graph("g").cc().export("s3://versioned/night")
        published |= {it["Key"] for it in s3.list_objects_v2(Bucket="versioned")["Contents"]}
    kept = [it["Key"] for it in s3.list_object_versions(Bucket="versioned")["Versions"]]
    assert sorted(kept) == sorted(published)
    assert made.count("night/cc/_SUCCESS") == 3


def test_nor_does_it_keep_the_copies_of_tables_that_were_set_aside(
    s3: Any, cluster: phantom.Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    versioned_bucket(s3, "aside")
    put, made = S3Backend.put_object, []

    def put_and_note(backend: Any, bucket_name: str, key_name: str, *arguments: Any, **options: Any) -> Any:
        made.append(key_name)
        return put(backend, bucket_name, key_name, *arguments, **options)

    monkeypatch.setattr(S3Backend, "put_object", put_and_note)
    (tmp_path / "jobs.jsonl").write_text('{"name": "cc", "algorithm": "cc"}')
    for _ in range(2):
        cluster._command("submit", "g", tmp_path / "jobs.jsonl", out="s3://aside/night", replace=True)
    assert any(key.endswith(".phantom-aside") for key in made)
    kept = {it["Key"] for it in s3.list_object_versions(Bucket="aside")["Versions"]}
    assert kept == {"night/cc/_SUCCESS", "night/cc/result.parquet"}


def test_a_table_is_replaced_in_a_versioned_bucket_without_the_right_to_remove_versions(
    s3: Any, cluster: phantom.Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    versioned_bucket(s3, "guarded")
    serve, refused = S3Response.delete_object, []

    def spare_versions(response: Any) -> Any:
        if "versionId" not in response.querystring:
            return serve(response)
        refused.append(response.parse_key_name())
        return 403, {}, "<Error><Code>AccessDenied</Code></Error>"

    monkeypatch.setattr(S3Response, "delete_object", spare_versions)
    cluster.graph("g").cc().export("s3://guarded/night")
    cluster.graph("g").pagerank().save("s3://guarded/night/cc")
    left = [it["Key"] for it in s3.list_objects_v2(Bucket="guarded")["Contents"]]
    assert left == ["night/cc/_SUCCESS", "night/cc/result.parquet"]
    assert "night/cc/_SUCCESS" in refused
