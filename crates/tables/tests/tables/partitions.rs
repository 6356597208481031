//! Folders such as `day=1` give columns, and a filter on those rules files out unopened.

use phantom_format::columns::Kind;
use phantom_tables::{Input, MissingHeader};

use crate::{Files, assert_refused, assert_settled, rows};

/// No reader takes this, so a load that opens it fails.
const TORN: &[u8] = b"PAR1 torn";

fn filtered(files: &Files, filter: &str) -> Input {
    Input { edge_filter: Some(filter.into()), ..files.input() }
}

#[test]
fn folders_give_integers_else_dates_else_text() {
    let files = Files::new(&[
        ("e", b"src,dst\n1,2"),
        ("v/month=03/day=2026-03-01/zip=007/to%2Fwn=a%20b/a.csv", b"id\n1"),
        ("v/month=-1/day=__HIVE_DEFAULT_PARTITION__/zip=7/more/a.csv", b"id\n2"),
    ]);
    let kinds =
        |input: &Input| Vec::from_iter(input.plan().unwrap().fields.into_iter().map(|it| (it.name, it.kind)));
    let expected = [("month", Kind::Int), ("day", Kind::Date), ("zip", Kind::Text), ("to/wn", Kind::Text)];
    assert_eq!(kinds(&files.input()), expected.map(|(name, kind)| (name.to_owned(), kind)));
    assert_eq!(rows(&files.input()).unwrap(), ["1 2", "2 -1 NULL '7' NULL", "1 3 20513 '007' 'a b'"]);

    let typed = |name: &str, kind| Input { types: [(name.into(), kind)].into(), ..files.input() };
    assert_eq!(rows(&typed("month", Kind::Text)).unwrap()[2], "1 '03' 20513 '007' 'a b'");
    assert_refused(&typed("to/wn", Kind::Int), "its folder gives `to/wn` the value \"a b\"");
}

#[test]
fn a_partition_that_is_named_keeps_its_column_and_other_folders_above_give_none() {
    let files = Files::new(&[("run=7/t/day=1/hour=2/a.csv", b"src,dst\n1,2")]);
    for path in ["t", "t/day=1", "t/day=1/hour=2/", "t/day=1/hour=2/a.csv", "t/day=*", "t/*/*/*.csv"] {
        let kept = |columns: &[&str]| Input {
            edges: vec![files.path(&format!("run=7/{path}"))],
            edge_columns: columns.iter().map(|&name| name.into()).collect(),
            ..Input::default()
        };
        assert_eq!(rows(&kept(&["day", "hour"])).unwrap(), ["1 2 1 2"], "{path}");
        assert_refused(&kept(&["run"]), "`run`");
    }
}

#[test]
fn a_file_that_the_filter_rules_out_is_not_opened() {
    let files = Files::new(&[
        ("e/day=2026-02-28/a.parquet", TORN),
        ("e/day=2026-03-01/a.csv", b"src,dst,amount\n1,0,5\n2,0,50"),
        ("e/day=2026-03-02/a.csv", b"src,dst,amount\n3,0,50"),
        ("e/day=__HIVE_DEFAULT_PARTITION__/a.parquet", TORN),
    ]);
    for (filter, expected) in [
        ("day >= '2026-03-01'", &["1 0", "2 0", "3 0"][..]),
        ("amount > 9 AND day >= DATE '2026-03-01'", &["2 0", "3 0"]),
        ("day = '2026-03-02' OR (day = '2026-03-01' AND amount < 9)", &["1 0", "3 0"]),
        ("NOT (day < '2026-03-01' OR amount > 9)", &["1 0"]),
    ] {
        assert_eq!(rows(&filtered(&files, filter)).unwrap(), expected, "{filter}");
    }
    for may_keep_a_row in
        ["day >= '2026-03-01' OR amount > 9", "NOT (day < '2026-03-01' AND amount > 9)", "day IS NULL"]
    {
        assert_refused(&filtered(&files, may_keep_a_row), "Parquet");
    }
}

#[test]
fn a_file_that_has_lost_its_bytes_is_refused_unless_it_is_ruled_out() {
    let files = Files::new(&[("e/day=1/a.csv", b"src,dst\n1,0"), ("e/day=2/a.parquet", b"")]);
    assert_eq!(rows(&filtered(&files, "day = 1")).unwrap(), ["1 0"]);
    assert_refused(&filtered(&files, "day >= 1"), "it has no bytes");
}

#[test]
fn a_filter_that_rules_out_every_file_must_still_keep_an_edge() {
    let files = Files::new(&[("e/day=1/a.csv", b"src,dst\n"), ("e/day=2/a.csv", b"src,dst\n1,2")]);
    let input = filtered(&files, "day = 3");
    assert!(rows(&input).unwrap().is_empty() && !input.plan().unwrap().checks.keeps_an_edge.is_empty());
}

#[test]
fn a_column_of_the_file_itself_goes_before_its_folders() {
    let files = Files::new(&[
        ("e/day=1/a.csv", b"src,dst,day\n1,0,2\n2,0,"),
        ("e/day=2/a.csv", b"src,dst,day\n3,0,1\n4,0,2"),
    ]);
    assert_eq!(rows(&filtered(&files, "day = 2")).unwrap(), ["1 0", "4 0"]);
    assert_eq!(rows(&filtered(&files, "day IS NULL")).unwrap(), ["2 0"]);
    std::fs::write(files.path("e/day=2/b.csv"), "src,dst\n5,0").unwrap();
    assert_refused(&filtered(&files, "day = 2"), "disagrees with its folder");
    let agreeing =
        Files::new(&[("e/day=2/a.csv", b"src,dst,day\n4,0,2"), ("e/day=2/b.csv", b"src,dst\n5,0")]);
    assert_eq!(rows(&filtered(&agreeing, "day = 2")).unwrap(), ["4 0", "5 0"]);
}

#[test]
fn a_file_outside_the_partitions_is_not_dropped_in_silence() {
    let files = Files::new(&[("e/day=1/a.csv", b"src,dst\n1,0"), ("e/b.csv", b"src,dst\n2,0")]);
    for filter in ["day = 1", "day = 2"] {
        assert_refused(&filtered(&files, filter), "b.csv: it has no column `day`");
    }
}

/// A vertex table with one folder for each of the `values` of the key `k`.
fn by_k(values: &[&str]) -> Files {
    let paths = Vec::from_iter(values.iter().map(|value| format!("v/k={value}/a.csv")));
    let vertices = paths.iter().map(|path| (path.as_str(), &b"id\n1"[..]));
    Files::new(&Vec::from_iter(vertices.chain([("e", &b"src,dst\n"[..])])))
}

#[test]
fn a_folders_value_loses_nothing() {
    for (values, expected) in [
        (&["004501", "203040"][..], &["1 '004501'", "1 '203040'"][..]),
        (&["01", "48"], &["1 '01'", "1 '48'"]),
        (&["+1", "+44"], &["1 '+1'", "1 '+44'"]),
        (&["", "web"], &["1 ''", "1 'web'"]),
        (&["", "7", "NULL", "__HIVE_DEFAULT_PARTITION__"], &["1 ''", "1 '7'", "1 'NULL'", "1 NULL"]),
        (&["7", "NULL"], &["1 7", "1 NULL"]),
    ] {
        assert_eq!(rows(&by_k(values).input()).unwrap(), expected);
    }
    assert_settled(by_k(&["NULL", "web"]).input(), "--null=NULL", &["1 NULL", "1 'web'"]);
    assert_settled(by_k(&["NULL", "web"]).input(), "--null=", &["1 'NULL'", "1 'web'"]);
    let beside_integers =
        Files::new(&[("e", b"src,dst\n"), ("v/a.csv", b"id,k\n1,5"), ("v/k=007/a.csv", b"id\n2")]);
    assert_settled(beside_integers.input(), "--type=k=text", &["1 '5'", "2 '007'"]);
}

#[test]
fn a_folder_above_one_path_gives_nothing_though_another_path_has_its_key() {
    let files = Files::new(&[("run=7/t/a.csv", b"src,dst\n1,0"), ("other/run=8/a.csv", b"src,dst\n2,0")]);
    let edges = vec![files.path("run=7/t"), files.path("other")];
    let input = Input { edges, edge_columns: vec!["run".into()], ..Input::default() };
    assert_eq!(rows(&input).unwrap(), ["1 0 NULL", "2 0 8"]);
}

#[test]
fn folders_must_spell_a_key_alike() {
    let files = Files::new(&[("e", b"1,2"), ("v/Day=2/a.csv", b"id\n1"), ("v/day=1/a.csv", b"id\n2")]);
    assert_refused(&files.input(), "spell them alike");
}

#[test]
fn a_header_counts_though_its_file_is_ruled_out() {
    let files =
        Files::new(&[("e/day=1/a.csv", b"dst,src\n2,1"), ("e/day=2/a.csv", b"6,5"), ("e/day=3/a", TORN)]);
    assert_refused(&filtered(&files, "day = 2"), "--missing-header");
    let shared = Input { missing_header: Some(MissingHeader::Shared), ..filtered(&files, "day = 2") };
    assert_eq!(rows(&shared).unwrap(), ["5 6"]);
    assert_refused(&Input { edges: vec![files.path("e/day=2")], ..shared }, "to share");
}

#[test]
fn a_partition_is_not_hidden_by_an_underscore() {
    let files = Files::new(&[("e/a.csv", b"1,0"), ("e/_batch=7/a.csv", b"2,0"), ("e/.old/a.csv", b"3,0")]);
    assert_eq!(rows(&files.input()).unwrap(), ["2 0", "1 0"]);
    std::fs::rename(files.path("e/.old"), files.path("e/_old")).unwrap();
    assert_refused(&files.input(), "_old/a.csv: it has rows like its table's");
}

#[test]
fn a_short_name_for_a_part_of_time_may_be_padded_too() {
    let files = Files::new(&[("e/hr=08/a.csv", b"1,0"), ("e/hr=09/a.csv", b"2,0")]);
    assert_eq!(rows(&filtered(&files, "hr >= 9")).unwrap(), ["2 0"]);
}
