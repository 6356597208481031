"""What warehouses export with their defaults loads as the same graph, or is refused with its cause."""

import datetime
import uuid
from decimal import Decimal
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import phantom


def write(folder: Path, files: dict[str, str | pa.Table]) -> Path:
    for name, contents in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        if isinstance(contents, str):
            (folder / name).write_text(contents)
        else:
            pq.write_table(contents, folder / name)
    return folder


def load(cluster: phantom.Cluster, edges: Path, **options: Any) -> phantom.Graph:
    return cluster.load(uuid.uuid4().hex, edges, **options)


def ids(result: phantom.Job) -> list[object]:
    return sorted(result.to_arrow()["id"].to_pylist())


@pytest.mark.parametrize(("delimiter", "end"), [("\x1d", "\x1c"), (",", "\x1e"), ("\t", "\u2028")])
def test_rows_that_end_in_another_character_are_not_taken_for_one(
    cluster: phantom.Cluster, tmp_path: Path, delimiter: str, end: str
) -> None:
    text = "".join(delimiter.join([str(payer), str(payer + 1), "2.50"]) + end for payer in range(1, 9))
    with pytest.raises(phantom.InvalidInput, match=f"U\\+{ord(end):04X} may end rows"):
        load(cluster, write(tmp_path, {"a.csv": text}))


def test_the_rows_in_a_hidden_folder_are_not_dropped(cluster: phantom.Cluster, tmp_path: Path) -> None:
    write(tmp_path, {"monday/a.csv": "src,dst\n1,2\n", "_NULL_/a.csv": "src,dst\n3,4\n"})
    assert ids(load(cluster, tmp_path).cc()) == [1, 2, 3, 4]
    with pytest.raises(phantom.InvalidInput, match=r"_late/more/a\.csv: it has rows like its table's"):
        load(cluster, write(tmp_path, {"_late/more/a.csv": "src,dst\n5,6\n"}))


def test_a_renamed_edge_column_is_refused_and_an_added_one_is_not(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    write(tmp_path, {"0.csv": "src,dst,note\n1,2,a\n", "1.csv": "src,dst,note,ts\n2,3,b,5\n"})
    assert ids(load(cluster, tmp_path, edge_columns="ts").cc()) == [1, 2, 3]
    write(tmp_path, {"2.parquet": pa.table({"src": [3], "dst": [4], "note": ["c"], "event_ts": [6]})})
    with pytest.raises(phantom.InvalidInput, match="no column `ts`, but has `event_ts`"):
        load(cluster, tmp_path, edge_columns="ts")
    settled = load(cluster, tmp_path, edge_columns="ts", edge_where='"ts" IS NULL OR TRUE')
    assert ids(settled.cc()) == [1, 2, 3, 4]


@pytest.mark.parametrize("kind", [pa.decimal128(38, 0), pa.decimal256(50, 0)])
@pytest.mark.parametrize("sign", [1, -1])
def test_whole_amounts_beyond_an_int64_stay_exact(
    cluster: phantom.Cluster, tmp_path: Path, kind: pa.DataType, sign: int
) -> None:
    def payment(payee: int, amount: int) -> pa.Table:
        return pa.table({"src": [1], "dst": [payee], "wei": pa.array([Decimal(sign * amount)], kind)})

    vast = 33 * 10**18
    write(tmp_path, {"a.parquet": payment(2, 10**18 + 1), "b.parquet": payment(3, vast + 7)})
    graph = load(cluster, tmp_path, edge_columns="wei")
    for limit, payees in [(10**18, [2, 3]), (10**18 + 1, [3]), (vast + 6, [3]), (vast + 7, [])]:
        found = graph.edges_at(1, edge_where=f"abs(wei) > {limit}")
        assert sorted(found["dst"].to_pylist()) == payees


def test_long_amounts_in_text_are_not_ordered_by_their_letters(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    amounts = [str(33 * 10**18), str(5 * 10**17)]
    write(tmp_path, {"a.parquet": pa.table({"src": [1, 3], "dst": [2, 4], "wei": amounts})})
    with pytest.raises(phantom.InvalidInput, match="letter by letter"):
        load(cluster, tmp_path, edge_where=f"wei >= '{2 * 10**18}'")
    assert ids(load(cluster, tmp_path, edge_where="wei >= 2e18", types={"wei": "float"}).cc()) == [1, 2]


def test_doubled_backslashes_without_quotes_need_a_word(cluster: phantom.Cluster, tmp_path: Path) -> None:
    others = "a,\\\\host\\share,\\\\N\n" * 50 + "a,a,22\n"
    write(tmp_path, {"a.csv": f"src,dst,port\n{others}"})
    assert ids(load(cluster, tmp_path, edge_columns="port").cc()) == ["\\\\host\\share", "a"]
    write(tmp_path, {"a.csv": "src,dst,port\n" + "a,b,\\\\N\n" * 50 + "CORP\\\\Nick,a,22\n"})
    with pytest.raises(phantom.InvalidInput, match="line 52: two backslashes may stand for one"):
        load(cluster, tmp_path)
    assert ids(load(cluster, tmp_path, escape="\\").cc()) == ["CORP\\Nick", "a", "b"]
    assert ids(load(cluster, tmp_path, escape="").cc()) == ["CORP\\\\Nick", "a", "b"]


@pytest.mark.parametrize(
    ("times", "kind", "window"),
    [((20260228, 20260301), "date", 1), ((20260228235959, 20260301000000), "timestamp", 1)],
)
def test_dates_in_digits_are_measured_as_dates_or_not_at_all(
    cluster: phantom.Cluster, tmp_path: Path, times: tuple[int, int], kind: str, window: int
) -> None:
    back = pa.table({"src": [2], "dst": [1], "at": [times[1]]})
    write(tmp_path, {"a.csv": f"src,dst,at\n1,2,{times[0]}\n", "b.parquet": back})
    with pytest.raises(phantom.PhantomError, match="integers that spell dates"):
        ids(load(cluster, tmp_path, edge_columns="at").cycles(max_length=2, time="at", window=window))
    typed = load(cluster, tmp_path, edge_columns="at", types={"at": kind})
    assert ids(typed.cycles(max_length=2, time="at", window=window)) == [1]
    first = typed.edges_at(1).sort_by("at")["at"][0].as_py()
    assert datetime.date(first.year, first.month, first.day) == datetime.date(2026, 2, 28)


def test_a_job_cannot_name_an_id_that_may_be_either_of_two_columns(
    cluster: phantom.Cluster, tmp_path: Path
) -> None:
    write(tmp_path, {"e.csv": "src,dst\n1,2\n", "v.csv": "id,account\n2,1\n1,2\n"})
    with pytest.warns(UserWarning, match="`id` was left out"):
        graph = load(cluster, tmp_path / "e.csv", vertices=tmp_path / "v.csv", id="account")
    assert ids(graph.cc()) == [1, 2]
    with pytest.raises(phantom.PhantomError, match="`id` may mean"):
        ids(graph.cc(where="id = 1"))
    with pytest.raises(phantom.PhantomError, match="`id` may mean"):
        ids(graph.aggregate(values={"highest": "max(other.id)"}, direction="out"))


@pytest.mark.parametrize(
    ("name", "payers", "clue"),
    [
        ("part.2.parquet", [7], "does not list .*part.2.parquet"),
        ("day=1/part.1.parquet", [7, 8], "lists 1 rows of .*part.1.parquet, which has 2"),
        ("day=1/part.1.parquet", None, "part.1.parquet that it lists is not here"),
    ],
)
def test_a_folder_that_differs_from_its_summary_is_refused(
    cluster: phantom.Cluster, tmp_path: Path, name: str, payers: list[int] | None, clue: str
) -> None:
    def payments(payers: list[int]) -> pa.Table:
        return pa.table(
            {"src": payers, "dst": [0] * len(payers)}, pa.schema({"src": pa.int64(), "dst": pa.int64()})
        )

    parts = {"part.0.parquet": payments([1, 2]), "day=1/part.1.parquet": payments([3])}
    write(tmp_path, {**parts, "unlisted.parquet": payments([])})
    footers = {part: pq.read_metadata(tmp_path / part) for part in parts}
    for part, footer in footers.items():
        footer.set_file_path(part)
    pq.write_metadata(payments([]).schema, tmp_path / "_metadata", list(footers.values()))
    assert load(cluster, tmp_path).edges == 3

    if payers:
        write(tmp_path, {name: payments(payers)})
    else:
        (tmp_path / name).unlink()
    with pytest.raises(phantom.InvalidInput, match=clue):
        load(cluster, tmp_path)
