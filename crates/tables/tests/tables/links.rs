//! A file that links lead to is read once, with the values of its partition.

use std::os::unix::fs::symlink;

use phantom_tables::Input;

use crate::{Files, assert_refused, rows, rows_of};

const WAYS: [&str; 4] = ["e", "e/*", "e/*/*.csv", "e/**/*.csv"];

/// A table of two days, with a link of this `name` to the second.
fn linked(name: &str) -> Files {
    let files = Files::new(&[("e/day=1/a.csv", b"src,dst\n10,0"), ("e/day=2/a.csv", b"src,dst\n20,0")]);
    symlink("day=2", files.path(&format!("e/{name}"))).unwrap();
    files
}

fn with_day(files: &Files, path: &str, filter: Option<&str>) -> Input {
    let edge_filter = filter.map(Into::into);
    Input { edges: vec![files.path(path)], edge_columns: vec!["day".into()], edge_filter, ..Input::default() }
}

#[test]
fn a_link_beside_a_partition_does_not_hide_its_value() {
    for files in [linked("current"), linked("latest")] {
        for way in WAYS {
            assert_eq!(rows(&with_day(&files, way, None)).unwrap(), ["10 0 1", "20 0 2"], "{way}");
            assert_eq!(rows(&with_day(&files, way, Some("day = 1"))).unwrap(), ["10 0 1"], "{way}");
        }
    }
}

#[test]
fn a_file_in_two_partitions_is_refused_only_if_both_count() {
    let files = linked("day=3");
    for way in WAYS {
        assert_eq!(rows(&with_day(&files, way, Some("day >= 3"))).unwrap(), ["20 0 3"], "{way}");
        assert_refused(&with_day(&files, way, None), "it is the same file as");
    }
    assert_eq!(rows(&files.input()).unwrap(), ["10 0", "20 0"]);
}

#[test]
fn a_link_that_is_named_has_the_value_of_its_partition() {
    assert_eq!(rows(&with_day(&linked("current"), "e/current", None)).unwrap(), ["20 0 2"]);
}

#[test]
fn a_users_link_may_move_once_it_is_planned() {
    let files = Files::new(&[("monday/a.csv", b"1,2"), ("tuesday/a.csv", b"3,4")]);
    symlink("monday", files.path("e")).unwrap();
    let plan = Input { roots: Some(vec![files.path("")]), ..files.input() }.plan().unwrap();
    std::fs::remove_file(files.path("e")).unwrap();
    symlink("tuesday", files.path("e")).unwrap();
    assert_eq!(rows_of(&plan).unwrap(), ["1 2"]);
}
