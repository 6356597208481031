"""Open bugs in the reading of tables: values that are misread, and valid input that is refused."""

from datetime import date, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import networkx as nx
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from known_issues import column, known_issue, may_be_refused, must_not_fail_with

import phantom

EDGE = {"src": [1], "dst": [2]}


def text_file(folder: Path, *lines: str) -> Path:
    path = folder / "table.csv"
    path.write_text("".join(f"{line}\n" for line in lines))
    return path


def times_of(graph: phantom.Graph) -> list[datetime]:
    return list(graph.edges_at([1]).sort_by("dst")["ts"].to_pylist())


def test_a_duration_is_not_compared_in_its_writers_unit(cluster: phantom.Cluster, name: str) -> None:
    ages = pa.array([timedelta(days=10), timedelta(days=100)], pa.duration("us"))
    accounts = {"id": [1, 2], "age": ages}
    graph = cluster.load(name, EDGE, accounts)
    with pytest.raises(phantom.JobFailed, match="counts microseconds"):
        graph.cc(where="age / 86400 < 30").wait()
    with pytest.raises(phantom.JobFailed, match="counts microseconds"):
        graph.aggregate({"new": "min(other.age) < 30 * 86400"}).wait()
    assert column(graph.cc(where="age > 0 AND age IS NOT NULL")) == [1, 2]
    counted = cluster.load(f"{name}-counted", EDGE, accounts, types={"age": "int"})
    assert column(counted.cc(where="age < 30 * 86400 * 1000000")) == [1]


def test_a_named_zone_has_its_current_rules(cluster: phantom.Cluster, name: str, tmp_path: Path) -> None:
    # Since tzdb 2026b, Vancouver stays seven hours behind UTC in winter.
    edges = text_file(tmp_path, "src,dst,ts", "1,2,2026-12-15 10:00:00 America/Vancouver")
    graph = cluster.load(name, edges, edge_columns="ts")
    assert times_of(graph) == [datetime.fromisoformat("2026-12-15 17:00+00:00")]


def test_times_with_and_without_zones_do_not_mix(cluster: phantom.Cluster, name: str, tmp_path: Path) -> None:
    edges = text_file(tmp_path, "src,dst,ts", "1,2,2026-03-01 10:00:00+09:00", "1,3,2026-03-01 10:00:00")
    with pytest.raises(phantom.PhantomError, match="without one"):
        cluster.load(name, edges, edge_columns="ts")
    graph = cluster.load(name, edges, edge_columns="ts", types={"ts": "timestamp"})
    assert [it.hour for it in times_of(graph)] == [1, 10]


def test_times_on_a_clock_of_twelve_hours_load(cluster: phantom.Cluster, name: str, tmp_path: Path) -> None:
    edges = text_file(tmp_path, "src,dst,ts", "1,2,1/31/2026 9:30:00 PM", "1,3,1/31/2026 12:15:00 AM")
    with must_not_fail_with("9:30:00 PM"):
        graph = cluster.load(name, edges, edge_columns="ts", date_order="mdy", types={"ts": "timestamp"})
    assert times_of(graph) == [datetime.fromisoformat(f"2026-01-31 {it}+00:00") for it in ("21:30", "00:15")]


def test_an_old_date_of_hives_is_read_in_its_calendar(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    # The Julian calendar's first day is two days before the Gregorian's.
    first_day = (date.min - date(1970, 1, 1)).days - 2
    accounts = pa.table({"id": [1, 2], "closed": pa.array([first_day, 20_500], pa.date32())})
    footer = {"writer.date.proleptic": "false", "writer.model.name": "3.1.3"}
    pq.write_table(accounts.replace_schema_metadata(footer), tmp_path / "000000_0")
    with may_be_refused("`closed`"):
        graph = cluster.load(name, EDGE, tmp_path / "000000_0")
        assert column(graph.cc(where="closed = '0001-01-01'")) == [1]


def test_dates_with_short_years_are_not_ordered_by_letters(cluster: phantom.Cluster, name: str) -> None:
    graph = cluster.load(name, EDGE, {"id": [1, 2], "opened": ["31-08-22", "02-09-22"]})
    with may_be_refused("-0[89]-22"):
        assert column(graph.cc(where="opened < '01-09-22'")) == [1]


def test_a_payment_to_oneself_counts_in_sums_and_rows(cluster: phantom.Cluster, name: str) -> None:
    graph = cluster.load(name, {"src": [1, 1], "dst": [1, 2], "amount": [5, 7]}, edge_columns="amount")
    assert column(graph.aggregate({"paid": "sum(amount)"}, sources=[1]), "paid") == [12]
    assert sorted(graph.edges_at([1])["amount"].to_pylist()) == [5, 7]


def test_series_with_other_labels_are_not_matched_by_position(cluster: phantom.Cluster, name: str) -> None:
    accounts = {"id": pd.Series({"ann": 1, "bob": 2}), "risk": pd.Series({"bob": 9, "cy": 0})}
    with may_be_refused("labels|`id`"):
        assert column(cluster.load(name, EDGE, accounts).cc(where="risk = 9")) == [2]


def test_an_id_column_that_could_be_one_or_two_is_not_guessed(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    edges = text_file(tmp_path, 'a,b,"a,b",dst', "1,2,x,y")
    with pytest.raises(phantom.PhantomError, match="names one column, and also several"):
        cluster.load(name, edges, src="a,b")
    assert column(cluster.load(name, edges, src='"a,b"').cc()) == ["x", "y"]
    assert column(cluster.load(f"{name}-two", edges, src="a , b").cc()) == ["1:2", "y"]


def test_lines_inside_a_long_field_do_not_decide_a_type(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    # The file is large enough to be sampled, and each note is longer than a sample.
    note = f"020,7946,{'London' * 100}\n" * 9_000
    edges = text_file(tmp_path, "src,dst,note", *["9,10,none"] * 1_000, *[f'9,10,"{note}"'] * 7)
    assert column(cluster.load(name, edges).cc()) == [9, 10]


def test_a_delta_table_may_be_partitioned_by_its_id(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    write_deltalake(tmp_path, pa.table({"id": [1, 2], "risk": [0, 9]}), partition_by=["id"])
    with must_not_fail_with("its ids are missing"):
        assert column(cluster.load(name, EDGE, tmp_path).cc(where="risk = 9")) == [2]


def test_a_delta_table_may_have_whole_amounts_beyond_an_int64(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    amount = Decimal(10**20 + 1)
    write_deltalake(tmp_path, pa.table({**EDGE, "amount": pa.array([amount], pa.decimal128(38, 0))}))
    with must_not_fail_with("not an int64"):
        graph = cluster.load(name, tmp_path, edge_columns="amount")
    assert graph.edges_at([1])["amount"].to_pylist() == [amount]


def test_an_index_that_pandas_stores_as_a_range_is_a_column(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    payments = pd.DataFrame({"src": 1, "dst": [2, 3, 4]}, pd.RangeIndex(10, 40, 10, name="ts"))
    payments.to_parquet(tmp_path / "e.parquet", row_group_size=2)
    pd.DataFrame({"risk": [0, 9]}, pd.RangeIndex(1, 3, name="id")).to_parquet(tmp_path / "v.parquet")
    graph = cluster.load(name, tmp_path / "e.parquet", tmp_path / "v.parquet", edge_columns="ts")
    assert graph.edges_at([1]).sort_by("dst")["ts"].to_pylist() == [10, 20, 30]
    assert column(graph.cc(where="risk = 9")) == [2]


@pytest.mark.parametrize(
    ("card", "other"), [("4,11111E+15", "7"), ("4.11111E+15", "DE89"), ("4.11111e+15", "7")]
)
def test_ids_that_were_rounded_are_refused(
    cluster: phantom.Cluster, name: str, tmp_path: Path, card: str, other: str
) -> None:
    with pytest.raises(phantom.PhantomError, match="may have lost digits|is not an int64"):
        cluster.load(name, text_file(tmp_path, "src;dst", *[f"{card};{other}"] * 3))


def test_a_chosen_decimal_with_too_few_places_is_refused(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    fees = pa.array([Decimal("1.2345")], pa.decimal128(10, 4))
    pq.write_table(pa.table({"id": [1], "fee": fees}), tmp_path / "v.parquet")
    with pytest.raises(phantom.PhantomError, match="1.2345"):
        cluster.load(name, EDGE, tmp_path / "v.parquet", types={"fee": "decimal(18,2)"})


def test_a_quoted_empty_text_that_may_be_null_is_refused(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    edges = text_file(tmp_path, '"src","dst","memo"', '1,2,""', '1,3,"rent"')
    with pytest.raises(phantom.PhantomError, match="pandas writes for NULL"):
        cluster.load(name, edges, edge_columns="memo")
    for label, word, memo in [("null", "", None), ("text", "\\N", "")]:
        graph = cluster.load(f"{name}-{label}", edges, edge_columns="memo", null=[word])
        assert graph.edges_at([2])["memo"].to_pylist() == [memo]


@pytest.mark.parametrize("second", ['"src","dst"', '"dst","src"'])
def test_a_quoted_header_that_is_repeated_is_no_edge(
    cluster: phantom.Cluster, name: str, tmp_path: Path, second: str
) -> None:
    with pytest.raises(phantom.PhantomError, match="repeat the header"):
        cluster.load(name, text_file(tmp_path, '"src","dst"', '"a","b"', second, '"c","d"'))


@pytest.mark.parametrize("amount", ["900.00 USD", "R$ 900.00", "CHF 900", "900 days 00:00:00"])
def test_an_amount_with_its_unit_is_not_ordered_by_letters(
    cluster: phantom.Cluster, name: str, amount: str
) -> None:
    with pytest.raises(phantom.JobFailed, match="letter by letter"):
        cluster.load(name, EDGE, {"id": [1], "x": [amount]}).cc(where="x >= '1000'").wait()


def test_numbers_among_times_are_refused_and_a_missing_number_is_null(
    cluster: phantom.Cluster, name: str
) -> None:
    with pytest.raises(phantom.InvalidInput, match="numbers among its times"):
        cluster.load(name, EDGE, {"id": [1, 2], "at": [datetime(2026, 1, 1), 1767225600]})
    graph = cluster.load(name, EDGE, {"id": [1, 2], "x": pd.Series([float("nan"), 2000]).array})
    assert column(graph.cc(where="x > 1000")) == [2]


def test_the_escapes_of_postgres_are_undone(cluster: phantom.Cluster, name: str, tmp_path: Path) -> None:
    rows = [["src", "dst", "memo"], [r"c\\tom", "a", r"\\N"], [r"c\tom", "a", r"1\n2\n"], ["d", "a", r"\N"]]
    graph = cluster.load(name, text_file(tmp_path, *map("\t".join, rows)), edge_columns="memo", escape="\\")
    found = graph.edges_at(["a"]).sort_by("src").to_pydict()
    assert (found["src"], found["memo"]) == (["c\tom", "c\\tom", "d"], ["1\n2\n", "\\N", None])


@pytest.mark.parametrize("end", ["b\x1a", "b\n\x1a", "b\xa0\n", "\xa0b\n"])
def test_what_cannot_be_seen_around_an_id_is_no_part_of_it(
    cluster: phantom.Cluster, name: str, tmp_path: Path, end: str
) -> None:
    (tmp_path / "e.csv").write_text(f"src,dst\na,b\nc,{end}", encoding="utf-8")
    assert column(cluster.load(name, tmp_path / "e.csv").cc()) == ["a", "b", "c"]


def test_the_numbers_that_pandas_gives_columns_are_no_edge(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    edges = text_file(tmp_path, "0,1", "a,b", "b,c")
    with pytest.raises(phantom.PhantomError, match="may be a header or a row"):
        cluster.load(name, edges)
    assert column(cluster.load(name, edges, header=True).cc()) == ["a", "b", "c"]


def test_ordered_categories_in_folders_are_not_ordered_by_letters(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    bands = ["low", "medium", "high"]
    frame = pd.DataFrame({"src": 1, "dst": [2, 3, 4], "band": pd.Categorical(bands, bands, ordered=True)})
    frame.to_parquet(tmp_path, partition_cols=["band"])
    with pytest.raises(phantom.PhantomError, match="categories"):
        cluster.load(name, tmp_path, edge_where="band >= 'medium'")
    with pytest.raises(phantom.PhantomError, match="categories"):
        cluster.load(name, tmp_path, edge_columns="band").edges_at([1], edge_where="band >= 'medium'")


def test_a_filter_of_a_spec_cannot_name_an_id_with_its_prefix(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    edges = text_file(tmp_path, "src,dst", "a,x", "a,y")
    spec = tmp_path / "graph.toml"
    spec.write_text(f"""[[edges]]\npath = "{edges}"\ndst_prefix = "device:"\nwhere = "dst <> 'device:x'"\n""")
    with pytest.raises(phantom.PhantomError, match="leave the prefix"):
        cluster.load(name, spec=spec)


def test_a_graph_keeps_its_isolated_nodes_beside_a_vertex_table(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    graph = nx.DiGraph({1: [2], 8: [], 9: []})
    assert column(cluster.load(name, graph, {"id": [1, 8], "risk": [5, 6]}).cc()) == [1, 2, 8, 9]
    with pytest.raises(phantom.InvalidInput, match="lacks 1 of"):
        cluster.load(f"{name}-file", graph, text_file(tmp_path, "id", "1", "8"))
    assert cluster.load(f"{name}-file", graph, text_file(tmp_path, "id", "1", "8", "9")).vertices == 4


def test_what_arrow_cannot_hold_is_invalid_input(cluster: phantom.Cluster, name: str) -> None:
    for edges in [nx.DiGraph([(True, 2)]), {**EDGE, "x": pa.array([Decimal("1E+3")], pa.decimal128(5, -2))}]:
        with pytest.raises(phantom.InvalidInput):
            cluster.load(name, edges)


def test_times_in_steps_of_several_units_keep_their_values(cluster: phantom.Cluster, name: str) -> None:
    times = np.array(["2026-03-01T10:00:10"], "datetime64[10s]")
    for label, values in [("array", times), ("list", list(times))]:
        graph = cluster.load(f"{name}-{label}", {**EDGE, "ts": values}, edge_columns="ts")
        assert times_of(graph) == [datetime.fromisoformat("2026-03-01 10:00:10+00:00")]


def test_a_bare_backslash_between_tabs_is_text_in_a_file_with_quotes(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    edges = text_file(tmp_path, "src\tdst\tmemo", 'CORP\\tom\tCORP\\nancy\t"say \\"hi\\""')
    assert column(cluster.load(name, edges, escape="\\").cc()) == ["CORP\\nancy", "CORP\\tom"]


@known_issue("rounded-ids-merge-accounts")
def test_rounded_ids_are_refused_among_string_ids(
    cluster: phantom.Cluster, name: str, tmp_path: Path
) -> None:
    with may_be_refused("may have lost digits"):
        graph = cluster.load(name, text_file(tmp_path, "src;dst", "4,11111E+15;DE89"), string_ids=True)
        assert "4,11111E+15" not in column(graph.cc())


@known_issue("bare-days-read-as-seconds")
def test_a_duration_as_a_time_is_not_measured_in_ticks(cluster: phantom.Cluster, name: str) -> None:
    since = pa.array([timedelta(minutes=it) for it in (1, 2, 3)], pa.duration("us"))
    graph = cluster.load(name, {"src": [1, 2, 3], "dst": [2, 3, 1], "since": since}, edge_columns="since")
    with may_be_refused("microseconds"):
        assert column(graph.cycles(3, time="since", window=3600)) == [1]
