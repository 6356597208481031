"""The IN list of an `--edge-where` may run to a megabyte, and no node passes its `--memory`."""

import pytest

from .rigs import SCRATCH, Cluster, peak_mib, until

LIMIT = 128
FILES = 600


@pytest.mark.xfail(reason="a load's order repeats the edge filter for each file")
def test_a_long_edge_filter_over_many_files_loads_within_the_limit():
    folder = SCRATCH / "edges"
    folder.mkdir()
    for i in range(FILES):
        (folder / f"{i}.csv").write_text(f"src,dst\n{i},{i + 1}\n")
    cluster = Cluster(3, "--memory", f"{LIMIT}MiB", threads=2)

    # The filter is too long for a command line.
    left_out = ",".join(str(10**9 + i) for i in range(90_000))
    files = {"edges": str(folder), "edge_where": f"src NOT IN ({left_out})"}
    body = {"key": "load", "name": "g", "source": {"files": files}}

    def ending():
        status, load = cluster.request("/v1/graphs?wait=10", cluster.operator, body)
        return load if status != 200 or load["state"] == "done" else None

    load = until("the load to end", ending, seconds=150)
    peak = max(map(peak_mib, cluster.nodes()))
    assert peak <= LIMIT, f"a node held {peak} MiB of {LIMIT}"
    assert load.get("state") == "done" and load["graph"]["edges"] == FILES, f"the load gave {load}"
