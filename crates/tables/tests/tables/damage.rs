//! Rows that were lost before the load are missed wherever they have left a sign.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use phantom_tables::Input;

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
fn a_late_job_is_doubted_unless_its_partition_was_moved_into_place_whole() {
    let part = |folder: &str, job: u8| {
        format!("{folder}/part-00000-{job}0000000-0000-4000-8000-000000000000.c000.csv")
    };
    for folder in ["e/day=1", "e/day=2", "staged"] {
        let first = part("e/day=1", 1);
        let files = Files::new(&[(&first, b"1,2"), (&part(folder, 2), b"2,3"), ("e/_SUCCESS", b"")]);
        for old in [&first, "e/_SUCCESS"] {
            fs::File::open(files.path(old)).unwrap().set_modified(UNIX_EPOCH).unwrap();
        }
        let is_moved = folder == "staged";
        if is_moved {
            // The kernel's clock for files moves in ticks.
            std::thread::sleep(Duration::from_millis(100));
            fs::rename(files.path(folder), files.path("e/day=2")).unwrap();
        }
        for path in ["e", "e/day=*", "e/**/*.csv", if is_moved { "e/day=2" } else { folder }] {
            let input = Input { edges: vec![files.path(path)], ..files.input() };
            assert_eq!(rows(&input).is_ok(), is_moved, "{path} with {folder}");
            assert!(rows(&Input { allow_unmarked: true, ..input }).is_ok());
        }
    }
}

#[test]
fn a_matrix_that_is_too_long_for_a_survey_must_be_whole_too() {
    let packed = |text: &[u8]| zstd::encode_all(text, 1).unwrap();
    let comments = packed(format!("%{}\n", "-".repeat(1 << 20)).as_bytes()).repeat(1025);
    for entries in [3, 4] {
        let head = format!("%%MatrixMarket matrix coordinate pattern general\n9 9 {entries}\n1 2\n2 3\n");
        let files =
            Files::new(&[("e", &[packed(head.as_bytes()), comments.clone(), packed(b"3 4\n")].concat())]);
        match entries {
            3 => assert_eq!(rows(&files.input()).unwrap().len(), 3),
            _ => assert_refused(&files.input(), "should have 4 entries, and has 3"),
        }
    }
}

#[test]
fn a_late_job_beside_an_early_one_is_excused_by_its_own_marker_and_not_by_a_move() {
    let [first, second] =
        [1, 2].map(|job| format!("staged/part-00000-{job}0000000-0000-4000-8000-000000000000.csv"));
    let files = Files::new(&[(&first, b"1,2"), (&second, b"2,3"), ("e/_SUCCESS", b"")]);
    for old in [&first, "e/_SUCCESS"] {
        fs::File::open(files.path(old)).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }
    std::thread::sleep(Duration::from_millis(100));
    fs::rename(files.path("staged"), files.path("e/day=1")).unwrap();
    assert_refused(&files.input(), "may have failed halfway");
    fs::copy(files.path("e/_SUCCESS"), files.path("e/day=1/_SUCCESS")).unwrap();
    assert_eq!(rows(&files.input()).unwrap(), ["1 2", "2 3"]);
}
