"""The arguments of `load` that say how text is written, and those that allow what is usually a mistake."""

import warnings
from pathlib import Path
from typing import Any

import pytest

import phantom


@pytest.mark.parametrize(
    ("text", "options", "vertices"),
    [
        ("payer,payee\nann,bob\n", {"header": True}, 2),
        ("payer,payee\nann,bob\n", {"header": False}, 4),
        ("1:2\n", {"delimiter": ":"}, 2),
        ("src,dst\nann,bob\n#tea,ann\n", {"comment": "#"}, 2),
        ("src,dst\nann,bob\n#tea,ann\n", {"comment": ""}, 3),
        ('1,2,"\n3,4,"\n', {"quote": ""}, 4),
        ("src,dst\nann\\,jr,bob\n", {"escape": "\\"}, 2),
        ("src,dst\nann,None\n", {"null": ""}, 2),
        ("src,dst\nann,bob\ncy,None\ndee,-\n", {"null": ["None", "-"]}, 2),
    ],
)
def test_text_that_is_in_doubt_is_refused_until_an_argument_settles_it(
    cluster: phantom.Cluster, name: str, tmp_path: Path, text: str, options: dict[str, Any], vertices: int
) -> None:
    path = tmp_path / "edges.csv"
    path.write_text(text)
    with pytest.raises(phantom.PhantomError, match=f" {next(iter(options))}="):
        cluster.load(name, path)
    assert cluster.load(name, path, edge_where="dst IS NOT NULL", **options).vertices == vertices


def test_decimal_commas_and_dates_with_the_day_first_are_read_when_arguments_say_so(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    path = tmp_path / "edges.csv"
    path.write_text("src;dst;amount;day\n1;2;1.250,5;01.02.2026\n3;4;7;01.02.2026\n5;6;2.000;02.01.2026\n")
    where = "amount > 1250.25 AND day = DATE '2026-02-01'"
    with pytest.raises(phantom.PhantomError, match="decimal_comma=True"):
        cluster.load(name, path, edge_columns="amount")
    assert cluster.load(name, path, edge_where=where, decimal_comma=True, date_order="dmy").vertices == 2


def test_a_graph_without_edges_or_with_vertices_apart_must_be_asked_for(
    cluster: phantom.Cluster, name: str
) -> None:
    edges = {"src": [1], "dst": [2]}
    with pytest.raises(phantom.PhantomError, match="allow_empty=True"):
        cluster.load(name, edges, edge_where="src > 1")
    assert cluster.load(name, edges, edge_where="src > 1", allow_empty=True).edges == 0
    with pytest.raises(phantom.PhantomError, match="allow_unmatched=True"):
        cluster.load(f"{name}2", edges, {"id": [3]})
    assert cluster.load(f"{name}2", edges, {"id": [3]}, allow_unmatched=True).vertices == 3


def test_a_repeated_load_gives_its_own_warnings(cluster: phantom.Cluster, name: str, tmp_path: Path) -> None:
    path = tmp_path / "edges.csv"
    path.write_text("src,dst\n1,2\n")
    with pytest.warns(match="taken from snapshot absent"):
        cluster.load(name, path, like="absent")
    with warnings.catch_warnings():
        warnings.simplefilter("error", UserWarning)
        cluster.load(name, path)
