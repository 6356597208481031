"""A cluster's folder is renamed and then copied, while its catalogue is in etcd."""

import shutil
import socket
import subprocess

import pytest

from .rigs import SCRATCH, Cluster, run, until, write_file


def etcd_listens() -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", 2379)) == 0


@pytest.mark.needs("etcd")
@pytest.mark.known_issue("copy-of-moved-folder-acts-on-original")
def test_removing_a_job_from_a_copy_of_a_renamed_folder_leaves_the_originals() -> None:
    subprocess.Popen(["etcd", "--data-dir", SCRATCH / "etcd"], stderr=subprocess.DEVNULL)
    until("etcd", etcd_listens)
    cluster = Cluster(2, "--etcd", "http://127.0.0.1:2379")
    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    cluster.run("submit", "g", cluster.batch({"name": "parts", "algorithm": "cc"}), "--wait")
    job = cluster.job("parts")["id"]
    cluster.run("down", "--dir", cluster.folder)
    original, copy = cluster.folder.rename(SCRATCH / "production"), SCRATCH / "copy"
    run("cp", "-a", original, copy)

    if cluster.attempt("up", "--dir", copy, seconds=30).returncode:
        return
    cluster.attempt("rm", job, "--cluster", copy, seconds=25)
    cluster.attempt("down", "--dir", copy, seconds=15)
    shutil.rmtree(copy, ignore_errors=True)
    cluster.attempt("up", "--dir", original, seconds=30)
    read = cluster.attempt("result", job, "--ids", 1, "--cluster", original, seconds=25)
    assert "there is no job" not in read.stderr, "the original's job is gone"
