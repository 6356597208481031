"""A reader watches a folder in a bucket while exports replace each other, and their leader dies."""

import functools
import io
import subprocess
import threading
from collections.abc import Callable

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from .rigs import ENDLESS, Cluster, require, until
from .rigs.clouds import Azurite
from .rigs.google import GoogleModel

Listing = dict[str, int]
CLAIM_BYTES = len(".publishing-") + 16


def parts(listing: Listing) -> Listing:
    return {name: size for name, size in listing.items() if name.startswith("part-")}


MOMENTS: dict[str, Callable[[Listing], bool]] = {
    "files are staged": lambda listing: any(name.startswith(".staged-") for name in listing),
    "the marker has gone": lambda listing: "_SUCCESS" not in listing,
    "two tables are mixed": lambda listing: len({name.split("-")[1] for name in parts(listing)}) > 1,
}


def check_exports_through_faults(lake: Azurite | GoogleModel) -> None:
    cluster = Cluster(3)
    graph = cluster.json("load", "g", "--model", "rmat", "--edges", 20000)
    cluster.run("submit", "g", cluster.batch(ENDLESS))

    def start_export() -> subprocess.Popen[str]:
        cluster.run("submit", "g", cluster.batch({"name": "a", "algorithm": "degree"}), "--wait")
        return cluster.start(
            "export", cluster.job("a")["id"], "--to", f"{lake.url}/out", stderr=subprocess.PIPE
        )

    require(start_export().wait() == 0, "the first export failed")
    shards = len(parts(lake.sizes("out/a")))
    seen: list[Listing] = []
    is_over = threading.Event()

    def watch() -> None:
        while not is_over.wait(0.002):
            seen.append(lake.sizes("out/a"))

    def export_as_far_as(has_come: Callable[[Listing], bool]) -> subprocess.Popen[str] | None:
        """An export that has got so far, unless the reader has missed that moment."""
        before = len(seen)
        export = start_export()
        until("an export", lambda: any(map(has_come, seen[before:])) or export.poll() is not None, step=0.002)
        assert not export.poll(), f"an export failed with no fault: {export.communicate()[1]}"
        return export if export.poll() is None else None

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        for moment, has_come in MOMENTS.items():
            leader = cluster.coordinator()
            export = until(f"when {moment}", functools.partial(export_as_far_as, has_come))
            cluster.kill(leader)
            cluster.revive(leader)
            _, said = export.communicate()
            assert export.returncode == 0, f"the export failed, after a fault when {moment}: {said}"
            objects = lake.objects("out/a")
            assert objects.get("_SUCCESS") == b"", f"there is no marker, after a fault when {moment}"
            files = [
                pq.read_table(io.BytesIO(it)) for name, it in objects.items() if name.startswith("part-")
            ]
            ids = pa.concat_tables(files)["id"].to_pylist()
            assert len(ids) == len(set(ids)) == graph["vertices"], (
                f"rows are wrong, after a fault when {moment}"
            )
    finally:
        is_over.set()
        watcher.join()
    for listing in (parts(it) for it in seen if it.get("_SUCCESS") == 0):
        is_whole = len(listing) == shards and min(listing.values()) > CLAIM_BYTES
        assert is_whole and not MOMENTS["two tables are mixed"](listing), f"the marker stood beside {listing}"


@pytest.mark.slow
@pytest.mark.needs("azurite-blob")
def test_the_marker_stays_true_on_azurite() -> None:
    check_exports_through_faults(Azurite())


def test_the_marker_stays_true_on_a_model_of_google() -> None:
    check_exports_through_faults(GoogleModel())
