"""Open bugs in the files that Phantom writes and removes."""

import io
import random
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq
import pytest
from known_issues import known_issue, may_be_refused, must_not_fail_with, require
from moto.s3.models import S3Backend
from moto.s3.responses import S3Response

import phantom


@pytest.fixture(autouse=True)
def replacing() -> None:
    """These tests replace a table only where they say so."""


@pytest.fixture(scope="module")
def graph(s3: Any) -> Iterator[phantom.Graph]:
    """A snapshot whose column `photo` makes a download large, and `scan` large enough to be sent in parts."""
    draw = random.Random(1).randbytes
    accounts = {
        "id": list(range(1200)),
        "photo": [draw(1000) for _ in range(1200)],
        "scan": [draw(10_000) for _ in range(1200)],
    }
    with phantom.local(nodes=1, threads=1, memory="1GiB") as cluster:
        yield cluster.load("g", {"src": [1], "dst": [2]}, accounts)


def objects(s3: Any, folder: str) -> dict[str, bytes]:
    """What a reader of the folder sees, by name."""
    keys = [it["Key"] for it in s3.list_objects_v2(Bucket="graphs", Prefix=f"{folder}/").get("Contents", [])]
    return {
        key.removeprefix(f"{folder}/"): s3.get_object(Bucket="graphs", Key=key)["Body"].read()
        for key in keys
        if "/." not in key
    }


def spoil_copies(monkeypatch: pytest.MonkeyPatch, spoil: Callable[[bytes], bytes]) -> None:
    """Has the server change each copy of over 1 MiB, and spare those by which a command tries it out."""

    def spoiling(sound: Callable[..., Any]) -> Callable[..., Any]:
        def call(backend: Any, *arguments: Any, **options: Any) -> Any:
            part = sound(backend, *arguments, **options)
            copy = part or backend.get_object("graphs", arguments[2])
            if copy.size > 1 << 20:
                copy.value = spoil(copy.value)
            return part

        return call

    for method in ("upload_part_copy", "copy_object"):
        monkeypatch.setattr(S3Backend, method, spoiling(getattr(S3Backend, method)))


def test_a_large_download_outlasts_the_loss_of_its_last_reply(
    s3: Any, graph: phantom.Graph, monkeypatch: pytest.MonkeyPatch
) -> None:
    serve = S3Response._key_response
    in_parts, ended = set(), set()

    def lose_one_reply(response: Any, *arguments: Any) -> Any:
        (upload,) = response.querystring.get("uploadId", [None])
        if response.querystring.get("partNumber") == ["2"]:
            in_parts.add(upload)
        if response.method != "POST" or upload not in in_parts:
            return serve(response, *arguments)
        # MinIO forgets an upload once it is complete.
        if upload in ended:
            return 404, {}, "<Error><Code>NoSuchUpload</Code></Error>"
        answer = serve(response, *arguments)
        if ended:
            return answer
        ended.add(upload)
        return 500, {}, "<Error><Code>InternalError</Code></Error>"

    monkeypatch.setattr(S3Response, "_key_response", lose_one_reply)
    with must_not_fail_with("no such object"):
        graph.cc().save("s3://graphs/lost-reply", with_columns="scan")
    require(ended, "no upload had several parts")
    assert pq.read_table(io.BytesIO(objects(s3, "lost-reply")["result.parquet"])).num_rows == 1200


def test_a_copy_that_is_spoilt_before_its_footer_is_not_published(
    s3: Any, graph: phantom.Graph, monkeypatch: pytest.MonkeyPatch
) -> None:
    job = graph.cc()
    photos = job.to_arrow(with_columns="photo").sort_by("id")
    spoil_copies(monkeypatch, lambda whole: whole[:500_000] + bytes(100) + whole[500_100:])
    with may_be_refused("damag"):
        job.save("s3://graphs/spoilt-page", with_columns="photo")
        published = pq.read_table(io.BytesIO(objects(s3, "spoilt-page")["result.parquet"]))
        assert published.sort_by("id").equals(photos)


def test_a_server_that_spoils_only_large_copies_costs_no_earlier_table(
    s3: Any, graph: phantom.Graph, monkeypatch: pytest.MonkeyPatch
) -> None:
    graph.cc().save("s3://graphs/spoilt-footer")
    earlier = objects(s3, "spoilt-footer")
    at_each_copy = []

    # A server that went on spoiling them would leave the folder as the second copy finds it.
    def spoil_the_first(whole: bytes) -> bytes:
        at_each_copy.append(objects(s3, "spoilt-footer"))
        return whole[:-100] + bytes(100) if len(at_each_copy) == 1 else whole

    spoil_copies(monkeypatch, spoil_the_first)
    graph.cc().save("s3://graphs/spoilt-footer", with_columns="photo", replace=True)
    require(len(at_each_copy) > 1, "the spoilt copy was not made again")
    is_earlier_table_whole = at_each_copy[1] == earlier
    assert is_earlier_table_whole


@known_issue("versioned-bucket-keeps-hidden-files")
def test_a_replacement_creates_its_marker_once(
    s3: Any, graph: phantom.Graph, monkeypatch: pytest.MonkeyPatch
) -> None:
    graph.cc().save("s3://graphs/trigger/cc")
    put = S3Backend.put_object
    created = []

    def note(*arguments: Any, **options: Any) -> Any:
        key = put(*arguments, **options)
        created.append(key.name)
        return key

    monkeypatch.setattr(S3Backend, "put_object", note)
    graph.cc().export("s3://graphs/trigger", replace=True)
    require("trigger/cc/_SUCCESS" in created, "the server's writes were not seen")
    assert created.count("trigger/cc/_SUCCESS") == 1


def test_a_repeated_export_keeps_its_names_without_its_marker(s3: Any, graph: phantom.Graph) -> None:
    job = graph.cc()
    job.export("s3://graphs/unmarked")
    names = sorted(objects(s3, "unmarked/cc"))
    s3.delete_object(Bucket="graphs", Key="unmarked/cc/_SUCCESS")
    job.export("s3://graphs/unmarked")
    assert sorted(objects(s3, "unmarked/cc")) == names


def test_a_damaged_download_without_a_checksum_is_not_kept(graph: phantom.Graph, tmp_path: Path) -> None:
    job = graph.cc()
    job.save(tmp_path)
    path = tmp_path / "result.parquet"
    whole = path.read_bytes()
    require(b"phantom.checksum" in whole, "the download has no checksum to hide")
    # Early releases wrote no such key.
    damaged = (whole[:10] + bytes(10) + whole[20:]).replace(b"phantom.checksum", b"another.checksum")
    path.write_bytes(damaged)
    with may_be_refused("replace"):
        job.save(tmp_path)
        is_kept = path.read_bytes() == damaged
        assert not is_kept


def test_an_export_does_not_publish_into_a_folder_that_was_taken_back(
    s3: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    put = S3Backend.put_object
    taken_back = []

    def take_back_while_staging(backend: Any, bucket: str, key: str, *arguments: Any, **options: Any) -> Any:
        if key.startswith("root/team/t/cc/.staged-"):
            taken_back.append(backend.delete_object(bucket, "root/team/.owner-ann"))
        return put(backend, bucket, key, *arguments, **options)

    with phantom.local(nodes=1, threads=1, memory="1GiB", export_root=["s3://graphs/root"]) as cluster:
        cluster.load("g", {"src": [1], "dst": [2]})
        cluster.grant("g", "ann")
        job = phantom.connect(cluster.dir, token=cluster.issue_token("ann")).graph("g").cc()
        monkeypatch.setattr(S3Backend, "put_object", take_back_while_staging)
        with pytest.raises(phantom.PhantomError, match="is not yours"):
            job.export("s3://graphs/root/team/t")
    require(taken_back, "nothing was staged")
    assert objects(s3, "root/team/t") == {}


def test_a_node_deletes_no_file_that_is_only_named_like_its_drafts(tmp_path: Path) -> None:
    phantom.local(nodes=1, threads=1, memory="1GiB", dir=tmp_path).close()
    letter = tmp_path / "node-0/data/20270102.draft"
    letter.write_text("Dear Ann")
    phantom.local(nodes=1, threads=1, memory="1GiB", dir=tmp_path).close()
    assert letter.exists()
