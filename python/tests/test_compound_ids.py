"""Payments whose ids are a bank and an account, laid out as in AMLworld's files."""

import random
from collections import Counter
from pathlib import Path

import pytest

import phantom

HEADER = "Timestamp,From Bank,Account,To Bank,Account,Amount Paid,Payment Format,Is Laundering\n"
ACCOUNTS = [(bank, f"800{number:03X}E10") for bank in (1, 10, 3208) for number in range(100)]


def write_day(path: Path, seed: int) -> set[tuple[str, str]]:
    """Writes a day's payments, and gives their pairs."""
    draw = random.Random(seed)
    pairs = [draw.sample(ACCOUNTS, 2) for _ in range(2000)]
    rows = (f"2022/09/01 00:20,0{a},{b},0{c},{d},3.50,Cheque,0\n" for (a, b), (c, d) in pairs)
    path.write_text(HEADER + "".join(rows))
    return {(f"{a}:{b}", f"{c}:{d}") for (a, b), (c, d) in pairs}


def test_each_night_has_one_vertex_for_each_account_at_each_bank(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    accounts = tmp_path / "accounts.csv"
    accounts.write_text("Bank ID,Account Number\n" + "".join(f"{a},{b}\n" for a, b in ACCOUNTS))
    (tmp_path / "days").mkdir()
    pairs: set[tuple[str, str]] = set()
    for night in (1, 2):
        pairs |= write_day(tmp_path / f"days/{night}.csv", night)
        graph = cluster.load(
            f"{name}-{night}",
            tmp_path / "days",
            accounts,
            src=["From Bank", "Account"],
            dst=["To Bank", "Account.1"],
            id=["Bank ID", "Account Number"],
            types={"From Bank": "integer"},
            edge_columns=["Amount Paid"],
            like=f"{name}-1" if night == 2 else None,
        )
        degrees = graph.degree().to_arrow().to_pylist()
        assert len(degrees) == len(ACCOUNTS)
        assert Counter({it["id"]: it["out_degree"] for it in degrees}) == Counter(src for src, _ in pairs)
    assert len(graph.degree(where='"Bank ID" = 10').to_arrow()) == 100


def test_a_load_without_edges_names_what_to_give(cluster: phantom.Cluster, tmp_path: Path) -> None:
    with pytest.raises(phantom.InvalidInput, match="give `edges`"):
        cluster.load("none", vertices=tmp_path)


def test_an_unknown_field_is_answered_with_all_that_the_job_may_have(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    (tmp_path / "edges.csv").write_text("src,dst\n1,2\n")
    graph = cluster.load(name, tmp_path / "edges.csv")
    with pytest.raises(phantom.PhantomError, match="`max_depth`.*`sources`.*`stop_where`.*`edge_where`"):
        graph.submit([{"name": "a", "algorithm": "bfs", "source": [1]}])["a"].wait()
