"""Ray looks for a public address when it starts, so it is given a network that has none."""

import time
from pathlib import Path

from phantom.ray import _Host


def test_a_cluster_on_two_ray_nodes_runs_jobs_through_crashes(isolated, tmp_path):
    isolated("on_ray.py", tmp_path)


def test_a_host_whose_disk_fails_at_first_starts_once_it_is_well(tmp_path: Path) -> None:
    disk = tmp_path / "disk"
    disk.touch()
    host = _Host(str(disk), "host", "127.0.0.1", {"secret": b"word"}, {"node": ["--help"]})

    def await_words(words: str) -> None:
        deadline = time.monotonic() + 60
        while words not in host.last_words():
            assert time.monotonic() < deadline
            time.sleep(0.05)

    try:
        await_words("Not a directory")
        disk.unlink()
        await_words("node.log")
        assert (disk / "host/secret").read_bytes() == b"word"
    finally:
        host.stop()
