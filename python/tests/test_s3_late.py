"""Requests that S3 serves after their sender has been killed and another command has taken over."""

import io
import os
import subprocess
import threading
from typing import Any

import pyarrow.parquet as pq
import pytest
from moto.s3.responses import S3Response

import phantom
from phantom._command import binary


@pytest.fixture(scope="module")
def graph(s3):
    with phantom.local(nodes=2, threads=1, memory="1GiB") as cluster:
        yield cluster.load("g", "s3://graphs/small.csv")


def start(of_cluster, *words):
    aim = {name: value for name, value in of_cluster._command.environment.items() if value is not None}
    # After some earlier tests this process ignores SIGTERM, and the command would inherit that.
    return subprocess.Popen(["env", "--default-signal=TERM", binary(), *words], env=os.environ | aim)


def save_until(job, folder, is_held):
    """Starts a download, and kills it once the server holds one of its requests."""
    with start(job, "result", str(job.wait().id), "--out", folder) as command:
        was_held = is_held.wait(120)
        command.kill()
    assert was_held


def test_a_removal_that_ignores_its_condition_is_waited_for(s3, graph, monkeypatch):
    folder = "s3://graphs/heedless/cc"
    graph.cc().export("s3://graphs/heedless")
    is_held, may_end, has_ended = threading.Event(), threading.Event(), threading.Event()

    def remove(request):
        key = request.parse_key_name()
        is_late = key == "heedless/cc/_SUCCESS" and not is_held.is_set()
        if is_late:
            is_held.set()
            may_end.wait(8)
        request.backend.delete_object("graphs", key)
        if is_late:
            has_ended.set()
        return 204, {}, ""

    monkeypatch.setattr(S3Response, "delete_object", remove)
    job = graph.pagerank()
    save_until(job, folder, is_held)
    job.save(folder)
    may_end.set()
    assert has_ended.wait(120)
    listing = s3.list_objects_v2(Bucket="graphs", Prefix="heedless/cc/")["Contents"]
    assert [it["Key"] for it in listing] == ["heedless/cc/_SUCCESS", "heedless/cc/result.parquet"]


@pytest.mark.parametrize("late", ["result.parquet", "_SUCCESS"])
def test_a_write_that_the_server_ends_late_changes_nothing(s3, graph, monkeypatch, late):
    prefix = f"late{len(late)}"
    is_held, may_end, has_ended = threading.Event(), threading.Event(), threading.Event()
    serve = S3Response._key_response

    def serve_late(response, *arguments):
        source = response.headers.get("x-amz-copy-source")
        is_part = "partNumber" in response.querystring
        makes_it = response.method == "POST" and "uploadId" in response.querystring
        is_copy = source and not is_part
        if response.parse_key_name() != f"{prefix}/{late}" or not (makes_it or is_copy) or is_held.is_set():
            return serve(response, *arguments)
        # A copy has read its source by now.
        body = is_copy and response.backend.get_object("graphs", source.split("/", 1)[1]).value
        is_held.set()
        may_end.wait(120)
        try:
            if is_copy:
                response.backend.put_object("graphs", f"{prefix}/{late}", body)
            return serve(response, *arguments)
        finally:
            has_ended.set()

    def contents():
        listing = s3.list_objects_v2(Bucket="graphs", Prefix=f"{prefix}/")
        return {it["Key"]: it["ETag"] for it in listing.get("Contents", [])}

    monkeypatch.setattr(S3Response, "_key_response", serve_late)
    save_until(graph.cc(), f"s3://graphs/{prefix}", is_held)
    if late == "_SUCCESS":
        with pytest.raises(phantom.JobFailed):
            graph.bfs(-404).save(f"s3://graphs/{prefix}")
    else:
        graph.pagerank().save(f"s3://graphs/{prefix}")
    before = contents()
    assert len(before) == (0 if late == "_SUCCESS" else 2)
    may_end.set()
    assert has_ended.wait(120)
    assert contents() == before


def test_a_server_that_takes_an_upload_for_another_call_gets_plain_copies(s3, graph, monkeypatch):
    serve = S3Response._key_response

    def misunderstand(response, *arguments):
        return (200, {}, "no upload") if "uploads" in response.querystring else serve(response, *arguments)

    monkeypatch.setattr(S3Response, "_key_response", misunderstand)
    graph.cc().save("s3://graphs/plain")
    listing = s3.list_objects_v2(Bucket="graphs", Prefix="plain/")["Contents"]
    assert [it["Key"] for it in listing] == ["plain/_SUCCESS", "plain/result.parquet"]


def test_a_keyed_submit_that_is_stopped_sets_the_earlier_table_aside(s3, graph, monkeypatch, tmp_path):
    jobs = tmp_path / "jobs.jsonl"
    jobs.write_text('{"name": "a", "algorithm": "cc"}')
    graph.submit(jobs).save("s3://graphs/stopped")
    batches = len(graph._command("batches"))
    is_held, is_signalled = threading.Event(), threading.Event()
    serve = S3Response._key_response

    def hold_once_accepted(response, *arguments):
        if not is_held.is_set() and len(graph._command("batches")) > batches:
            is_held.set()
            is_signalled.wait(120)
        return serve(response, *arguments)

    monkeypatch.setattr(S3Response, "_key_response", hold_once_accepted)
    with start(graph, "submit", "g", jobs, "--key=night", "--out=s3://graphs/stopped") as command:
        was_held = is_held.wait(120)
        command.terminate()
        is_signalled.set()
    assert was_held and "Contents" not in s3.list_objects_v2(Bucket="graphs", Prefix="stopped/a/")


@pytest.mark.parametrize("command", ["save", "export"])
def test_a_file_that_the_server_spoils_in_a_copy_is_written_again(s3, graph, monkeypatch, command):
    serve = S3Response._key_response
    spoilt = []

    def spoil_one(response, *arguments):
        answer = serve(response, *arguments)
        key = response.parse_key_name()
        if response.method == "PUT" and key.endswith("/part-0") and not spoilt:
            spoilt.append(key)
            whole = response.backend.get_object("graphs", key).value
            response.backend.put_object("graphs", key, whole[:-100] + bytes(100))
        return answer

    monkeypatch.setattr(S3Response, "_key_response", spoil_one)
    getattr(graph.cc(), command)(f"s3://graphs/{command}")
    marker, *parts = (it["Key"] for it in s3.list_objects_v2(Bucket="graphs", Prefix=command)["Contents"])
    files = [io.BytesIO(s3.get_object(Bucket="graphs", Key=key)["Body"].read()) for key in parts]
    assert spoilt and marker.endswith("_SUCCESS") and sum(len(pq.read_table(file)) for file in files) == 3


def test_a_late_removal_in_a_versioned_bucket_spares_a_later_marker(
    s3: Any, graph: phantom.Graph, monkeypatch: pytest.MonkeyPatch
) -> None:
    # While it checks signatures, the mock fails at a request that has one in its URL.
    monkeypatch.setattr("moto.settings.INITIAL_NO_AUTH_ACTION_COUNT", float("inf"))
    bucket = "late"
    s3.create_bucket(Bucket=bucket)
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    folder = f"s3://{bucket}/night"
    graph.cc().export(folder)
    is_held, may_end, has_ended = threading.Event(), threading.Event(), threading.Event()
    serve, versions = S3Response.delete_object, []

    def remove(request: Any) -> Any:
        if request.parse_key_name() != "night/cc/_SUCCESS" or is_held.is_set():
            return serve(request)
        versions.extend(request.querystring.get("versionId", []))
        is_held.set()
        may_end.wait(120)
        try:
            return serve(request)
        finally:
            has_ended.set()

    monkeypatch.setattr(S3Response, "delete_object", remove)
    job = graph.pagerank()
    save_until(job, f"{folder}/cc", is_held)
    job.save(f"{folder}/cc")
    may_end.set()
    assert has_ended.wait(120)
    assert versions, "the removal named no version"
    assert s3.head_object(Bucket=bucket, Key="night/cc/_SUCCESS")["ContentLength"] == 0
