"""The example that times layouts reads a snapshot of this build."""

import csv
import subprocess

import pytest

from .rigs import Cluster
from .rigs.cluster import ROOT

EXAMPLE = ROOT / "target/debug/examples/build"


@pytest.mark.needs(str(EXAMPLE))
def test_the_example_builds_layouts_from_a_stored_snapshot() -> None:
    cluster = Cluster(2)
    cluster.run("load", "g", "--model", "payments", "--edges", "1e5")
    cluster.run("down", "--dir", cluster.folder)

    ran = subprocess.run([EXAMPLE, cluster.folder, "1", "partial", "1", "2"], capture_output=True, text=True)
    assert ran.returncode == 0, f"it exits with {ran.returncode}: {ran.stderr[:200]}"
    mirrors = {row["nodes"]: float(row["mirrors"]) for row in csv.DictReader(ran.stdout.splitlines())}
    assert mirrors["1"] == 0 < mirrors["2"], f"its mirrors for each edge are {mirrors}"
