"""Requests that S3 serves after their sender has been killed and another command has taken over."""

import os
import subprocess
import threading

import pytest
from moto.s3.responses import S3Response

import phantom
from phantom._command import binary


@pytest.fixture(scope="module")
def graph(s3):
    with phantom.local(nodes=2, threads=1, memory="1GiB") as cluster:
        yield cluster.load("g", "s3://graphs/small.csv")


def save_until(job, folder, is_held):
    """Starts a download, and kills it once the server holds one of its requests."""
    aim = {name: value for name, value in job._command.environment.items() if value is not None}
    words = [binary(), "result", str(job.wait().id), "--out", folder]
    with subprocess.Popen(words, env=os.environ | aim) as command:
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
