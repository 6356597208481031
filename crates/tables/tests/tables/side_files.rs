//! What a warehouse writes beside a table's parts is not read as rows.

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
