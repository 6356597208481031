"""Input from S3 and results to it, against an S3 server that checks every request's signature."""

import io
import re
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from moto.s3.responses import S3Response
from pyiceberg.catalog.sql import SqlCatalog

import phantom
from phantom._command import Command


@pytest.fixture(scope="module")
def cluster(s3):
    with phantom.local(nodes=2, threads=2, memory="1GiB") as cluster:
        yield cluster


def keys(s3, prefix):
    return [found["Key"] for found in s3.list_objects_v2(Bucket="graphs", Prefix=prefix).get("Contents", [])]


def test_a_graph_in_s3_gives_the_same_result_back_to_s3(s3, cluster, tmp_path):
    # With its padding the result is large enough to be uploaded in parts.
    files = phantom.generate(tmp_path, edges=600_000, pad_bytes=500)
    for file in tmp_path.glob("*/*.parquet"):
        s3.put_object(Bucket="graphs", Key=f"night/{file.relative_to(tmp_path)}", Body=file.read_bytes())
    s3.put_object(Bucket="graphs", Key="night/edges/_SUCCESS", Body=b"not a table")
    s3.put_object(Bucket="graphs", Key="night/edges-old/part.csv", Body=b"not this table")

    graph = cluster.load("s3", "s3://graphs/night/edges", "s3://graphs/night/vertices/")
    graph.kcore(where="risk > 0.01").save("s3://graphs/out/cores", with_columns="padding")

    marker, *parts = keys(s3, "out/")
    assert marker == "out/cores/_SUCCESS"
    (exported,) = (
        pq.read_table(io.BytesIO(s3.get_object(Bucket="graphs", Key=key)["Body"].read())) for key in parts
    )
    expected = cluster.load("disk", files.edges, files.vertices).kcore(where="risk > 0.01")
    assert exported.sort_by("id") == expected.to_arrow(with_columns="padding").sort_by("id")


def test_the_nodes_export_to_s3_and_a_later_export_replaces_the_table(s3, cluster, tmp_path):
    # With its padding each shard's file is large enough to be uploaded in parts.
    files = phantom.generate(tmp_path, edges=200_000, pad_bytes=18_000)
    graph = cluster.load("wide", files.edges, files.vertices)
    s3.put_object(Bucket="graphs", Key="features/cores/notes.txt", Body=b"mine")
    for where, columns in [(None, ["padding"]), ("risk > 0.5", []), ("risk > 0.5", [])]:
        batch = graph.submit([{"name": "cores", "algorithm": "kcore", "where": where}])
        batch.export("s3://graphs/features/", with_columns=columns)
        marker, notes, *parts = keys(s3, "features/")
        assert (marker, notes) == ("features/cores/_SUCCESS", "features/cores/notes.txt")
        bodies = [s3.get_object(Bucket="graphs", Key=key)["Body"].read() for key in parts]
        assert (max(map(len, bodies)) > 5 << 20) == bool(columns)
        exported = pa.concat_tables(pq.read_table(io.BytesIO(body)) for body in bodies)
        assert exported.sort_by("id") == batch["cores"].to_arrow(with_columns=columns).sort_by("id")
    with pytest.raises(phantom.InvalidInput, match="no such bucket"):
        batch.export("s3://nowhere/features")


def test_a_large_csv_object_is_read_in_ranges_and_blamed_by_line(s3, cluster):
    text = "".join(f"{i},{i + 1}\n" for i in range(10**9, 10**9 + 500_000))
    s3.put_object(Bucket="graphs", Key="path.csv", Body=text.encode())
    assert cluster.load("path", "s3://graphs/path.csv").edges == 500_000
    s3.put_object(Bucket="graphs", Key="torn.csv", Body=f"{text}7".encode())
    with pytest.raises(phantom.InvalidInput, match="s3://graphs/torn.csv, line 500001"):
        cluster.load("torn", "s3://graphs/torn.csv")


@pytest.mark.parametrize(
    ("url", "clue"),
    [
        ("s3://nowhere/edges", "no such bucket"),
        ("s3://graphs/nothing", "no such object"),
        ("s3://", "bucket's name"),
    ],
)
def test_missing_input_is_named(cluster, url, clue):
    with pytest.raises(phantom.InvalidInput, match=f"{url}: .*{clue}"):
        cluster.load("missing", url)
    assert "missing" not in cluster.graphs()


def test_a_failed_export_loses_nothing(s3, cluster, monkeypatch):
    job = cluster.load("small", "s3://graphs/small.csv").cc()
    for variable, value, clue in [
        ("AWS_SECRET_ACCESS_KEY", "wrong", "refused the credentials"),
        ("AWS_ENDPOINT_URL", "http://127.0.0.1:1", "check AWS_ENDPOINT_URL"),
    ]:
        with monkeypatch.context() as environment, pytest.raises(phantom.PhantomError, match=clue):
            environment.setenv(variable, value)
            job.save("s3://graphs/again")
    with pytest.raises(phantom.PhantomError, match="no such bucket"):
        job.save("s3://nowhere/again")
    assert keys(s3, "again") == []
    job.save("s3://graphs/again")


def test_an_export_replaces_an_earlier_one_and_nothing_else(s3, cluster):
    graph = cluster.load("nightly", "s3://graphs/small.csv")
    s3.put_object(Bucket="graphs", Key="nightly/notes.txt", Body=b"mine")
    for job, column in [(graph.cc(), b"component"), (graph.pagerank(), b"rank")]:
        job.save("s3://graphs/nightly")
        assert column in s3.get_object(Bucket="graphs", Key="nightly/result.parquet")["Body"].read()
        assert keys(s3, "nightly/") == ["nightly/_SUCCESS", "nightly/notes.txt", "nightly/result.parquet"]
    with pytest.raises(phantom.JobFailed):
        graph.bfs(-404).save("s3://graphs/nightly")
    assert keys(s3, "nightly/") == ["nightly/notes.txt"]

    s3.put_object(Bucket="graphs", Key="nightly/result.parquet", Body=b"someone else's")
    with pytest.raises(phantom.PhantomError, match="not from an earlier download"):
        graph.cc().save("s3://graphs/nightly")
    assert keys(s3, "nightly/") == ["nightly/notes.txt", "nightly/result.parquet"]
    assert s3.get_object(Bucket="graphs", Key="nightly/result.parquet")["Body"].read() == b"someone else's"


def test_a_removal_that_is_served_late_spares_a_later_download(s3, cluster, monkeypatch):
    graph = cluster.load("late", "s3://graphs/small.csv")
    graph.cc().save("s3://graphs/late")
    later = graph.pagerank()
    later.save("s3://graphs/later")
    serve = S3Response.delete_object
    outcomes = []

    def serve_late(request):
        if request.parse_key_name() != "late/result.parquet" or outcomes:
            return serve(request)
        table = request.backend.get_object("graphs", "later/result.parquet").value
        request.backend.put_object("graphs", "late/result.parquet", table)
        try:
            return serve(request)
        finally:
            outcomes.append(request.backend.get_object("graphs", "late/result.parquet") is not None)

    monkeypatch.setattr(S3Response, "delete_object", serve_late)
    with pytest.raises(phantom.PhantomError):
        graph.bfs(-404).save("s3://graphs/late")
    assert outcomes == [True]


@pytest.mark.parametrize("name", ["_SUCCESS", "result.parquet"])
def test_a_removal_that_is_served_late_spares_a_later_file_with_the_same_bytes(
    s3, cluster, monkeypatch, name
):
    folder = f"same{len(name)}"
    graph = cluster.load(folder, "s3://graphs/small.csv")
    graph.cc().save(f"s3://graphs/{folder}")
    key = f"{folder}/{name}"
    earlier = s3.get_object(Bucket="graphs", Key=key)["Body"].read()
    serve = S3Response.delete_object
    outcomes = []

    def serve_late(request):
        if request.parse_key_name() != key or outcomes:
            return serve(request)
        request.backend.put_object("graphs", key, earlier)
        try:
            return serve(request)
        finally:
            outcomes.append(request.backend.get_object("graphs", key) is not None)

    monkeypatch.setattr(S3Response, "delete_object", serve_late)
    with pytest.raises(phantom.PhantomError):
        graph.bfs(-404).save(f"s3://graphs/{folder}")
    assert outcomes == [True]


def be_busy(monkeypatch, is_chosen, times=9):
    """Answers some requests with 503, by default as often as one is sent. Returns those requests' keys."""
    serve = S3Response._key_response
    refused = []

    def serve_or_refuse(response, *arguments):
        key = response.parse_key_name()
        if len(refused) >= times or not is_chosen(response.method, key):
            return serve(response, *arguments)
        refused.append(key)
        return 503, {}, "<Error><Code>SlowDown</Code></Error>"

    monkeypatch.setattr(S3Response, "_key_response", serve_or_refuse)
    return refused


@pytest.mark.parametrize(
    ("step", "method", "pattern", "times"),
    [
        ("survey", "GET", r"/part-.*-00000-", 9),
        ("stage", "PUT", r"/\.staged-", 90),
        ("turn", "PUT", r"/part-last", 9),
        ("copy", "PUT", r"/part-0$", 9),
        ("bury", "PUT", r"/_SUCCESS", 9),
    ],
)
def test_an_export_outlasts_a_busy_server(s3, cluster, monkeypatch, step, method, pattern, times):
    graph = cluster.load(f"busy-{step}", "s3://graphs/small.csv")
    graph.submit([{"name": "a", "algorithm": "cc"}]).export(f"s3://graphs/busy/{step}")
    refused = be_busy(monkeypatch, lambda *it: it[0] == method and re.search(pattern, it[1]), times)
    graph.submit([{"name": "a", "algorithm": "pagerank"}]).export(f"s3://graphs/busy/{step}")
    assert len(refused) == times
    # An attempt that was stopped may still stage a file, which readers skip.
    marker, *parts = (key for key in keys(s3, f"busy/{step}/") if "/.staged-" not in key)
    assert marker == f"busy/{step}/a/_SUCCESS"
    bodies = [s3.get_object(Bucket="graphs", Key=key)["Body"].read() for key in parts]
    assert len(pa.concat_tables(pq.read_table(io.BytesIO(body)) for body in bodies)["rank"]) == 3


@pytest.mark.parametrize(
    ("step", "method", "pattern"),
    [("around", "HEAD", "^patient/_SUCCESS"), ("turn", "PUT", "/part-last"), ("upload", "PUT", "/part-0$")],
)
def test_a_download_outlasts_a_busy_server(s3, cluster, monkeypatch, step, method, pattern):
    graph = cluster.load(f"patient-{step}", "s3://graphs/small.csv")
    folder = f"patient/{step}"
    graph.cc().save(f"s3://graphs/{folder}")
    refused = be_busy(monkeypatch, lambda *it: it[0] == method and re.search(pattern, it[1]))
    graph.pagerank().save(f"s3://graphs/{folder}")
    assert len(refused) == 9
    assert keys(s3, f"{folder}/") == [f"{folder}/_SUCCESS", f"{folder}/result.parquet"]
    assert b"rank" in s3.get_object(Bucket="graphs", Key=f"{folder}/result.parquet")["Body"].read()


def test_an_export_ends_though_each_key_is_removed_only_at_the_second_try(s3, cluster, monkeypatch):
    graph = cluster.load("twice", "s3://graphs/small.csv")
    serve = S3Response.delete_object
    refused = set()

    def serve_or_refuse(request):
        if (key := request.parse_key_name()) in refused:
            return serve(request)
        refused.add(key)
        return 500, {}, "<Error><Code>InternalError</Code><Message>Try again.</Message></Error>"

    monkeypatch.setattr(S3Response, "delete_object", serve_or_refuse)
    for algorithm in ["cc", "pagerank"]:
        graph.submit([{"name": "a", "algorithm": algorithm}]).export("s3://graphs/twice")
    assert refused
    marker, *parts = keys(s3, "twice/")
    assert marker == "twice/a/_SUCCESS"
    bodies = [s3.get_object(Bucket="graphs", Key=key)["Body"].read() for key in parts]
    assert len(pa.concat_tables(pq.read_table(io.BytesIO(body)) for body in bodies)["rank"]) == 3


def test_a_file_that_may_yet_appear_is_published_under_the_same_name(s3, cluster, monkeypatch):
    batch = cluster.load("unsure", "s3://graphs/small.csv").submit([{"name": "a", "algorithm": "cc"}])
    refused = be_busy(monkeypatch, lambda method, key: method == "PUT" and "-00000-" in key)
    batch.export("s3://graphs/unsure")
    assert refused
    assert {*refused, "unsure/a/_SUCCESS"} <= set(keys(s3, "unsure/"))


def test_a_busy_server_does_not_hide_the_table_around_an_export(s3, cluster, monkeypatch):
    for name in ["_SUCCESS", "rows.parquet"]:
        s3.put_object(Bucket="graphs", Key=f"theirs/{name}", Body=b"")
    batch = cluster.load("around", "s3://graphs/small.csv").submit([{"name": "a", "algorithm": "cc"}])
    be_busy(monkeypatch, lambda _, key: key == "theirs/_SUCCESS")
    with pytest.raises(phantom.InvalidInput, match="this folder is a table"):
        batch.export("s3://graphs/theirs")


def test_an_export_to_an_endpoint_that_has_never_answered_fails(s3, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")
    with phantom.local(nodes=2, threads=1) as cluster:
        batch = cluster.load("g", {"src": [1], "dst": [2]}).submit([{"name": "a", "algorithm": "cc"}])
        with pytest.raises(phantom.PhantomError, match="check AWS_ENDPOINT_URL"):
            batch.export("s3://graphs/nowhere")


def test_delta_and_iceberg_tables_are_read_through_their_logs(s3, cluster, tmp_path):
    rows = pa.table({"src": [1, 2, 3], "dst": [4, 5, 6], "place": ["a b", "a b", "c=d"]})
    write_deltalake(tmp_path / "delta", rows, partition_by="place")
    DeltaTable(tmp_path / "delta").create_checkpoint()
    DeltaTable(tmp_path / "delta").delete("src = 1")
    write_deltalake(tmp_path / "young", rows[:1])
    catalog = SqlCatalog("lake", uri="sqlite:///:memory:", warehouse=tmp_path.as_uri())
    catalog.create_namespace("bank")
    table = catalog.create_table("bank.payments", rows.schema, (tmp_path / "iceberg").as_uri())
    table.append(rows)
    table.delete("src = 1")
    for file in filter(Path.is_file, tmp_path.rglob("*")):
        s3.put_object(Bucket="graphs", Key=f"logged/{file.relative_to(tmp_path)}", Body=file.read_bytes())
        file.unlink()
    first = table.snapshots()[0].snapshot_id
    committed = table.metadata_location.replace(tmp_path.as_uri(), "s3://graphs/logged")
    assert cluster.load("iceberg", committed).edges == 2
    assert cluster.load("by-log", "s3://graphs/logged/delta/_delta_log").edges == 2
    for path, edges in {"delta": 2, "delta@0": 3, "young": 1, f"iceberg@{first}": 3}.items():
        assert cluster.load(path.replace("@", "-"), f"s3://graphs/logged/{path}").edges == edges, path


def test_a_delta_table_with_a_broken_log_is_refused_at_its_root_and_from_inside(s3, cluster):
    s3.put_object(Bucket="graphs", Key="lake/_delta_log/00000000000000000000.json", Body=b"{}")
    s3.put_object(Bucket="graphs", Key="lake/day=1/part.csv", Body=b"1,2")
    for url in ["s3://graphs/lake", "s3://graphs/lake/day=1"]:
        with pytest.raises(phantom.InvalidInput, match="Delta table"):
            cluster.load("lake", url)


@pytest.mark.parametrize(
    ("marker", "refusal"), [("_delta_log", "Delta table"), ("_temporary", "still writing")]
)
def test_a_busy_server_does_not_hide_what_lies_around_the_input(s3, cluster, monkeypatch, marker, refusal):
    s3.put_object(Bucket="graphs", Key=f"hidden{marker}/{marker}/0.json", Body=b"{}")
    s3.put_object(Bucket="graphs", Key=f"hidden{marker}/day=1/part.csv", Body=b"1,2")
    serve = S3Response._bucket_response
    refused = []

    def serve_or_refuse(response, *arguments):
        if len(refused) >= 9 or not response.querystring.get("prefix", [""])[0].endswith(f"/{marker}/"):
            return serve(response, *arguments)
        refused.append(marker)
        return 503, {}, "<Error><Code>SlowDown</Code></Error>"

    monkeypatch.setattr(S3Response, "_bucket_response", serve_or_refuse)
    with pytest.raises(phantom.InvalidInput, match=refusal):
        cluster.load(f"hidden{marker}", f"s3://graphs/hidden{marker}/day=1")
    assert len(refused) == 9


def test_a_load_outlasts_a_busy_server(s3, cluster, monkeypatch):
    s3.put_object(Bucket="graphs", Key="patient.csv", Body=b"1,2\n2,3\n")
    refused = be_busy(monkeypatch, lambda method, key: (method, key) == ("GET", "patient.csv"), times=20)
    assert cluster.load("patient", "s3://graphs/patient.csv").edges == 2
    assert len(refused) == 20


def test_a_list_of_tables_is_one_table(s3, cluster):
    s3.put_object(Bucket="graphs", Key="monday.csv", Body=b"src,dst\n1,2")
    assert cluster.load("days", ["s3://graphs/monday.csv", {"src": [3], "dst": [4]}]).edges == 2


def test_a_prefix_in_an_export_root_belongs_to_the_first_user_who_exports_into_it(s3, tmp_path):
    s3.put_object(Bucket="graphs", Key="shared/official/monday/notes.txt", Body=b"the operator's")
    Command()("up", dir=tmp_path, nodes=2, threads=1, export_root="s3://graphs/shared/")
    with phantom.local(nodes=2, dir=tmp_path) as cluster:
        cluster.load("g", "s3://graphs/small.csv")
        for user in "owner@bank", "intruder":
            cluster.grant("g", user)
        tokens = [cluster._command("token issue", user)["token"] for user in ("owner@bank", "intruder")]
        owner, intruder = (phantom.connect(tmp_path, token=token).graph("g").cc() for token in tokens)
        for _ in range(2):
            owner.export("s3://graphs/shared/team/monday")
        before = keys(s3, "shared/")
        for folder in ["team/monday", "team/tuesday", "official/tuesday"]:
            with pytest.raises(phantom.PhantomError, match="is not yours"):
                intruder.export(f"s3://graphs/shared/{folder}")
        assert keys(s3, "shared/") == before
        intruder.export("s3://graphs/shared/team-2")

        own_mark = s3.get_object(Bucket="graphs", Key="shared/team-2/.owner-intruder")["Body"].read()
        for folder in "team", "official":
            for planted in b"", own_mark:
                s3.put_object(Bucket="graphs", Key=f"shared/{folder}/.owner-intruder", Body=planted)
                with pytest.raises(phantom.PhantomError, match="is not yours"):
                    intruder.export(f"s3://graphs/shared/{folder}/tuesday")
        cluster._command("give-folder", "s3://graphs/shared/team/", "intruder")
        intruder.export("s3://graphs/shared/team/tuesday")
        owner.export("s3://graphs/shared/team/wednesday")


@pytest.mark.parametrize("drafts", [".spark-staging-1", ".hive-staging_hive_1", "__magic"])
def test_the_drafts_of_a_partition_are_seen_at_the_root_of_its_table(s3, cluster, drafts):
    s3.put_object(Bucket="graphs", Key=f"staged{drafts}/day=1/a.csv", Body=b"1,2")
    s3.put_object(Bucket="graphs", Key=f"staged{drafts}/{drafts}/day=1/b.csv", Body=b"3,4")
    with pytest.raises(phantom.InvalidInput, match="still writing"):
        cluster.load("staged", f"s3://graphs/staged{drafts}/day=1")


def test_a_name_that_is_both_an_object_and_a_folder_must_say_which_it_means(s3, cluster):
    s3.put_object(Bucket="graphs", Key="both", Body=b"1,2")
    s3.put_object(Bucket="graphs", Key="both/a.csv", Body=b"3,4\n4,5")
    with pytest.raises(phantom.InvalidInput, match="both an object and a folder"):
        cluster.load("both", "s3://graphs/both")
    assert cluster.load("both", "s3://graphs/both/").edges == 2


def test_a_user_loads_from_and_exports_to_keys_with_percent_signs(s3: Any, tmp_path: Path) -> None:
    for hour, row in ("10%3A00", b"1,2"), ("10:00", b"3,4"):
        s3.put_object(Bucket="graphs", Key=f"open/hour={hour}/100%.csv", Body=b"src,dst\n" + row)
    Command()(
        "up", dir=tmp_path, nodes=2, threads=1, load_root="s3://graphs/open", export_root="s3://graphs/o"
    )
    with phantom.local(nodes=2, dir=tmp_path) as cluster:
        user = phantom.connect(tmp_path, token=cluster._command("token issue", "ann")["token"])
        for number, name in enumerate(["", "/100%.csv", "/*%.csv"]):
            job = user.load(f"g{number}", f"s3://graphs/open/hour=10%3A00{name}").cc()
            assert sorted(job.to_arrow()["id"].to_pylist()) == [1, 2]
        for _ in range(2):
            job.export("s3://graphs/o/50%25/at=10%3A00")
        written = keys(s3, "o/50%25/at=10%3A00/cc/")
        assert keys(s3, "o/") == ["o/50%25/.owner-ann", *written]
        assert written[0].endswith("_SUCCESS") and len(written) > 1
