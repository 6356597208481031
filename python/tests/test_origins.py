"""Each member of `cycles` has the origin that a list of all cycles gives it, and is shown its ring."""

import random
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

import pytest

import phantom

Payment = tuple[Any, Any, int]
QUESTIONS: list[dict[str, Any]] = [
    {"max_length": 4},
    {"max_length": 5, "sources_where": "flagged"},
    {"max_length": 5, "time": "t", "window": 9},
    {"max_length": 6, "time": "t", "window": 4, "ties": True, "sources_where": "flagged"},
    {"max_length": 6, "time": "t", "sources_where": "flagged", "edge_where": "t % 3 > 0"},
]


def cycles_from(
    source: Any, rows: list[Payment], question: dict[str, Any], path: tuple[Payment, ...] = ()
) -> Iterator[tuple[Payment, ...]]:
    for row in rows:
        longer = (*path, row)
        if row[0] == (path[-1][1] if path else source) and is_in_time(longer, question):
            if row[1] == source:
                yield longer
            elif len(longer) < question["max_length"] and row[1] not in [it[1] for it in path]:
                yield from cycles_from(source, rows, question, longer)


def is_in_time(path: tuple[Payment, ...], question: dict[str, Any]) -> bool:
    gap = 0 if question.get("ties") else 1
    rises = all(earlier[2] + gap <= later[2] for earlier, later in pairwise(path))
    return "time" not in question or (rises and path[-1][2] - path[0][2] <= question.get("window", 99))


@pytest.mark.parametrize("string_ids", [False, True])
def test_every_member_is_shown_a_shortest_ring_of_its_origin(
    cluster: phantom.Cluster, name: str, string_ids: bool
) -> None:
    draw = random.Random(string_ids)
    ids: list[Any] = [f"o'{number}" if string_ids else number - 9 for number in range(24)]
    ends = (draw.sample(ids, 2) for _ in range(90))
    payments = [(src, dst, draw.randrange(16)) for src, dst in ends]
    flagged = draw.sample(ids, 9)
    edges = dict(zip(["src", "dst", "t"], zip(*payments, strict=True), strict=True))
    graph = cluster.load(name, edges, {"id": ids, "flagged": [it in flagged for it in ids]}, edge_columns="t")
    shown_elsewhere = 0
    for question in QUESTIONS:
        rows = [row for row in payments if "edge_where" not in question or row[2] % 3 > 0]
        rings: dict[Any, list[tuple[Payment, ...]]] = {}
        for source in flagged if "sources_where" in question else ids:
            found = list(cycles_from(source, rows, question))
            for ring in found:
                for _, member, _ in ring if len(ring) == min(map(len, found)) else []:
                    rings.setdefault(member, []).append(ring)
        expected = {member: min((len(it), it[0][0]) for it in own) for member, own in rings.items()}

        job = graph.cycles(members=True, **question)
        assert {row["id"]: (row["length"], row["origin"]) for row in job.to_arrow().to_pylist()} == expected
        for member, (length, origin) in expected.items():
            ring = tuple(zip(*job.to_arrow(path_to=member).to_pydict().values(), strict=True))
            assert (len(ring), ring[0][0]) == (length, origin) and ring in rings[member], (question, member)
            shown_elsewhere += origin != member
    assert shown_elsewhere > 20


def test_a_vertex_on_no_shortest_ring_is_shown_none(cluster: phantom.Cluster, name: str) -> None:
    graph = cluster.load(name, {"src": [1, 2, 2, 3], "dst": [2, 1, 3, 1]})
    with pytest.raises(phantom.NotFound, match="no cycle through"):
        graph.cycles(3, members=True, sources=[1]).to_arrow(path_to=3)
    ring = {"algorithm": "cycles", "max_length": 3, "paths": True, "via": True}
    lists = {"longer": [1, 3], "own": [3, 1], "alone": [1], "many": [1, 2, 3]}
    batch = graph.submit(ring | {"name": name, "sources": sources} for name, sources in lists.items())
    assert batch["longer"].to_arrow().num_rows == 0
    assert batch["own"].to_arrow(path_to=2)["src"].to_pylist() == [3, 1, 2]
    for wrong in ["alone", "many"]:
        with pytest.raises(phantom.JobFailed, match="two `sources`"):
            batch[wrong].wait()
