"""Weights and times, from Python."""

from datetime import date
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import phantom


def test_jobs_follow_amounts_and_dates(cluster: phantom.Cluster, tmp_path: Path) -> None:
    days = [date(2026, 3, day) for day in (1, 2, 2, 1)]
    edges = pa.table({"src": [*"abcb"], "dst": [*"bcad"], "amount": [1.5, 2.0, 4.0, 90.0], "paid on": days})
    graph = cluster.load("money", edges, edge_columns=["amount", "paid on"])

    distances = graph.sssp("a", weight="amount", edge_where="amount < 9").to_arrow(top=9)
    assert distances.to_pydict() == {"id": [*"abc"], "distance": [0, 1.5, 3.5]}
    path = graph.sssp("b", weight="amount", paths=True).to_arrow(path_to="a")
    assert path.to_pydict() == {"id": [*"bca"], "distance": [0, 2, 6], "parent": [None, "b", "c"]}
    communities = graph.leiden(weight="amount").to_arrow().sort_by("id")
    assert communities["community"].to_pylist() == [*"abab"]

    reach = graph.temporal_reach("a", time="paid on", paths=True)
    expected = {"id": [*"abc"], "time": [None, *days[:2]], "parent": [None, "a", "b"]}
    assert reach.to_arrow(path_to="c").to_pydict() == expected
    reach.export(tmp_path)
    assert pq.read_table(tmp_path / "temporal_reach").sort_by("id").to_pydict() == expected

    assert graph.cycles(3, time="paid on").to_arrow().num_rows == 0
    assert graph.cycles(3, time="paid on", ties=True, window=0).to_arrow().num_rows == 0
    ring = graph.cycles(3, time="paid on", ties=True, window=1).to_arrow(path_to="a")
    assert ring.to_pylist() == edges.to_pylist()[:3]
