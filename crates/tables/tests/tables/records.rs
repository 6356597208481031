//! What a warehouse writes beside a table's parts is not read as rows, and what it records of them must be true.

use std::fs;

use phantom_tables::Input;

use crate::{Files, assert_refused, rows};

const MANIFEST: &[u8] = br#"{
  "entries": [{"url": "s3://lake/unload/pay_0000_part_00"}, {"url": "s3://lake/unload/pay_0001_part_00"}]
}"#;
const UNLOAD: [(&str, &[u8]); 4] = [
    ("e/pay_manifest", MANIFEST),
    ("e/pay_0000_part_00", b"1|2\n"),
    ("e/pay_0001_part_00", b"2|3\n"),
    ("e/pay_0002_part_00", b"8|9\n"),
];

#[test]
fn a_manifest_that_lists_the_parts_is_passed_over() {
    assert_eq!(rows(&Files::new(&UNLOAD[..3]).input()).unwrap(), ["1 2", "2 3"]);
}

#[test]
fn a_manifest_that_lists_other_parts_refuses_the_folder() {
    assert_refused(&Files::new(&UNLOAD[..2]).input(), "pay_0001_part_00 that it lists is not here");
    let files = Files::new(&UNLOAD);
    assert_refused(&files.input(), "does not list pay_0002_part_00");
    let chosen = Input { edges: vec![files.path("e/*_part_*")], ..Input::default() };
    assert_eq!(rows(&chosen).unwrap().len(), 3);
}

#[test]
fn athenas_metadata_is_passed_over() {
    let files = Files::new(&[
        ("e/q.csv", b"\"src\",\"dst\"\n\"1\",\"2\"\n"),
        ("e/q.csv.metadata", b"\n\x1b\xff\x00"),
    ]);
    assert_eq!(rows(&files.input()).unwrap(), ["1 2"]);
}

#[test]
fn rows_are_read_whatever_their_file_is_called() {
    let files = Files::new(&[("e/a.metadata", b"1,2\n"), ("e/manifest", b"2,3\n")]);
    assert_eq!(rows(&files.input()).unwrap(), ["1 2", "2 3"]);
}

/// Checks that the folder `e` is refused with a `clue`, both by its path and by a glob for all that is in it.
#[track_caller]
fn assert_folder_refused(files: &Files, clue: &str) {
    for path in ["e", "e/*", "*"] {
        assert_refused(&Input { edges: vec![files.path(path)], ..Input::default() }, clue);
    }
}

#[test]
fn a_part_must_have_the_size_that_its_manifest_gives() {
    let manifest = br#"{"entries": [{"url": "s3://lake/e/0000_part_00", "meta": {"content_length": 8}}]}"#;
    let files = Files::new(&[("e/manifest", manifest), ("e/0000_part_00", b"1|2\n2|3\n")]);
    assert_eq!(rows(&files.input()).unwrap(), ["1 2", "2 3"]);
    fs::write(files.path("e/0000_part_00"), "1|2\n").unwrap();
    assert_folder_refused(&files, "it lists 8 bytes");
}

#[test]
fn a_folder_of_databricks_has_just_the_parts_that_its_commits_leave() {
    let folder = |more: &[(&str, &[u8])]| {
        let whole: [(&str, &[u8]); 5] = [
            ("e/_committed_1", br#"{"added": ["part-0-tid-1-7.csv"], "removed": []}"#),
            ("e/_committed_2", br#"{"added": ["part-0-tid-2-8.csv", "part-1-tid-2-9.csv"], "removed": ["part-0-tid-1-7.csv"]}"#),
            ("e/part-0-tid-2-8.csv", b"1,2"),
            ("e/part-1-tid-2-9.csv", b"2,3"),
            // The record of this write has been vacuumed.
            ("e/part-2-tid-22-1.csv", b"3,4"),
        ];
        Files::new(&[&whole, more].concat())
    };
    let files = folder(&[]);
    assert_eq!(rows(&files.input()).unwrap(), ["1 2", "2 3", "3 4"]);
    assert_folder_refused(&folder(&[("e/part-0-tid-2-5.csv", b"1,2")]), "does not list part-0-tid-2-5.csv");
    assert_folder_refused(&folder(&[("e/_committed_2", b"")]), "cannot be understood");

    let chosen = Input { edges: vec![files.path("e/part-1*")], ..Input::default() };
    assert_eq!(rows(&chosen).unwrap(), ["2 3"]);
    fs::remove_file(files.path("e/part-0-tid-2-8.csv")).unwrap();
    assert_folder_refused(&files, "part-0-tid-2-8.csv that it lists is not here");
}

#[test]
fn an_export_that_is_being_published_loads_only_beside_its_marker() {
    for draft in [".publishing-0123456789abcdef/part-last", ".naming-01-23", ".staged-0123456789abcdef-00001"]
    {
        let files = Files::new(&[("e/part-0.csv", b"1,2"), (&format!("e/{draft}"), b"")]);
        assert_folder_refused(&files, "still writing");
        fs::write(files.path("e/_SUCCESS"), "").unwrap();
        assert_eq!(rows(&files.input()).unwrap(), ["1 2"]);
    }
}
