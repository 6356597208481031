"""Nobody can take all of a cluster's memory. Passes are suspended for an export as for a job."""

import time

import pytest

from .rigs import ENDLESS, SCRATCH, TURN, Cluster


@pytest.mark.xfail(reason="an export holds no reservation")
@pytest.mark.slow
def test_an_export_gets_its_turn_beside_endless_jobs():
    cluster = Cluster(3, "--memory", "96MiB", threads=2)
    cluster.run("load", "g", "--model", "payments", "--edges", "2e6")
    small = cluster.batch({"name": "components", "algorithm": "cc"})
    cluster.run("submit", "g", small, "--wait", token=cluster.user("analyst"))
    exported = cluster.job("components")["id"]
    cluster.run("export", exported, "--to", SCRATCH / "before", "--with", "risk")

    endless = [ENDLESS | {"name": f"endless-{i}", "where": f"risk < {2 + i}"} for i in range(60)]
    cluster.run("submit", "g", cluster.batch(*endless), token=cluster.user("greedy"))
    time.sleep(10)
    export = cluster.attempt("export", exported, "--to", SCRATCH / "after", "--with", "risk", seconds=TURN)
    assert export.returncode == 0, f"an export of a second is not done after {TURN} s. {export.stderr[-200:]}"
