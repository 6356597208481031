"""A local cluster starts on a full disk, with a `cluster.json` that this build would write differently."""

import json
import os

from .rigs import SCRATCH, run
from .rigs.cluster import Client


def test_an_unchanged_plan_need_not_be_written_again_on_a_full_disk() -> None:
    disk = SCRATCH / "disk"
    disk.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "none", disk)
    client, folder = Client({}), disk / "cluster"
    client.run("up", "--dir", folder, "--nodes", 1, "--threads", 1)
    client.run("down", "--dir", folder)
    plan = folder / "cluster.json"
    plan.write_text(json.dumps(json.loads(plan.read_text())))
    with open(disk / "filler", "wb") as filler:
        os.write(filler.fileno(), bytes(16 << 20))
    started = client.attempt("up", "--dir", folder)
    assert started.returncode == 0, started.stderr
