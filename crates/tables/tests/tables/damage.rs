//! Rows that were lost before the load are missed wherever they have left a sign.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use crate::{Files, assert_refused, rows};

#[test]
fn a_few_zeros_in_place_of_rows_are_refused_and_padding_is_not() {
    let holed = Files::new(&[("e", b"src,dst,note\n1,2,pa\0\0\0\0\0\0\0\0\0id\n")]);
    assert_refused(&holed.input(), "zero");
    let padded = Files::new(&[("e", b"src,note,dst\n1,paid\0\0\0\0\0\0,2\n")]);
    assert_eq!(rows(&padded.input()).unwrap(), ["1 2"]);
}

#[test]
fn an_empty_part_is_refused_if_it_has_checksums() {
    let with = |sums| Files::new(&[("e/a.csv", b"1,2"), ("e/b.csv", b""), ("e/.b.csv.crc", sums)]);
    assert_eq!(rows(&with(b"crc\0\0\0\x02\0").input()).unwrap(), ["1 2"]);
    assert_refused(&with(b"crc\0\0\0\x02\0sums").input(), "cut short");
}

#[test]
fn the_parts_of_a_job_that_made_no_marker_are_refused() {
    let [first, second] =
        ['a', 'b'].map(|job| format!("e/part-00000-{job}0000000-0000-4000-8000-000000000000-c000.csv"));
    let files = Files::new(&[(&first, b"1,2"), (&second, b"2,3"), ("e/_SUCCESS", b"")]);
    let date = |name: &str, hours: u64| {
        let time = UNIX_EPOCH + Duration::from_secs(3600 * hours);
        fs::File::open(files.path(name)).unwrap().set_modified(time).unwrap();
    };
    date(&first, 2);
    date(&second, 4);
    date("e/_SUCCESS", 3);
    assert_refused(&files.input(), "may have failed halfway");
    // A copy may have begun with the marker.
    for hours in [1, 5] {
        date("e/_SUCCESS", hours);
        assert_eq!(rows(&files.input()).unwrap(), ["1 2", "2 3"]);
    }
}

#[test]
fn a_late_job_is_doubted_in_a_partition_only_if_it_shares_that() {
    let part = |day: u8, job: u8| {
        format!("e/day={day}/part-00000-{job}0000000-0000-4000-8000-000000000000.c000.csv")
    };
    for day in [1, 2] {
        let files = Files::new(&[(&part(1, 1), b"1,2"), (&part(day, 2), b"2,3"), ("e/_SUCCESS", b"")]);
        for old in [&part(1, 1), "e/_SUCCESS"] {
            fs::File::open(files.path(old)).unwrap().set_modified(UNIX_EPOCH).unwrap();
        }
        for path in ["e", "e/day=*", "e/**/*.csv"] {
            let input = phantom_tables::Input { edges: vec![files.path(path)], ..files.input() };
            assert_eq!(rows(&input).is_ok(), day == 2, "{path}");
        }
    }
}
