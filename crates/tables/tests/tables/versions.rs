//! A table is read in one version of each file, and only once its writer has finished.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::{Duration, SystemTime};

use phantom_tables::Input;
use serde_json::json;

use crate::parquet::{ints, write};
use crate::{Files, assert_refused, rows, rows_of};

fn set_modified(path: &str, time: SystemTime) {
    fs::File::open(path).unwrap().set_modified(time).unwrap();
}

/// Writes over the start of a file, and puts its time of modification back, as `cp -p` does.
fn overwrite(path: &str, bytes: &[u8]) {
    let before = fs::metadata(path).unwrap();
    fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, 0).unwrap();
    // The kernel's clock for files ticks only every few milliseconds.
    let changed = |metadata: &fs::Metadata| (metadata.ctime(), metadata.ctime_nsec());
    loop {
        set_modified(path, before.modified().unwrap());
        if changed(&fs::metadata(path).unwrap()) != changed(&before) {
            return;
        }
    }
}

fn replace(path: &str, bytes: &[u8]) {
    let draft = format!("{path}.draft");
    fs::write(&draft, bytes).unwrap();
    set_modified(&draft, fs::metadata(path).unwrap().modified().unwrap());
    fs::rename(draft, path).unwrap();
}

#[test]
fn a_file_of_the_same_length_and_age_is_not_taken_for_the_one_that_was_planned() {
    let parquet = |first| write(vec![("src", ints([first])), ("dst", ints([9]))]);
    for (name, old, new) in [
        ("e", b"1,2\n".to_vec(), b"3,4\n".to_vec()),
        ("e", parquet(1), parquet(2)),
        ("v", b"id,x\nann,1\nbob,2\n".to_vec(), b"id,x\nbob,2\nann,1\n".to_vec()),
    ] {
        assert_eq!(old.len(), new.len());
        for change in [overwrite, replace] {
            let files = Files::new(&[("e", b""), (name, &old)]);
            let plan = files.input().plan().unwrap();
            change(&files.path(name), &new);
            assert!(rows_of(&plan).unwrap_err().to_string().contains("changed during the load"));
        }
    }
}

#[test]
fn a_fifo_in_the_place_of_a_planned_file_is_refused_and_not_waited_for() {
    let files = Files::new(&[("e", b"1,2\n")]);
    let plan = files.input().plan().unwrap();
    fs::remove_file(files.path("e")).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(files.path("e")).status().unwrap().success());
    let (done, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || done.send(rows_of(&plan).unwrap_err().to_string()));
    assert!(outcome.recv_timeout(Duration::from_secs(60)).unwrap().contains("changed during the load"));
}

#[test]
fn a_file_that_is_overwritten_while_it_is_open_is_not_read_on() {
    let files = Files::new(&[("e", "1,2\n".repeat(500_000).as_bytes())]);
    let mut chunks = files.input().plan().unwrap().edges[0].read();
    chunks.next().unwrap().unwrap();
    overwrite(&files.path("e"), "3,4\n".repeat(500_000).as_bytes());
    assert!(chunks.find_map(Result::err).unwrap().to_string().contains("changed during the load"));
}

/// Files with these ages in seconds. Each that is not hidden has one edge.
fn aged(ages: &[(&str, u64)]) -> Files {
    let files = Files::new(&Vec::from_iter(ages.iter().map(|&(name, _)| (name, &b"1,2"[..]))));
    let now = SystemTime::now();
    ages.iter().for_each(|&(name, age)| set_modified(&files.path(name), now - Duration::from_secs(age)));
    files
}

#[test]
fn the_marker_of_an_earlier_write_does_not_excuse_an_unfinished_one() {
    for draft in ["_temporary/0/c.csv", ".spark-staging-5f2c/c.csv", "__magic_job-7/c", "c.csv._COPYING_"] {
        // A copy of the folder may have its times in any order.
        for marker_age in [0, 50, 100] {
            let draft = format!("e/{draft}");
            let files = aged(&[("e/a.csv", 101), ("e/_SUCCESS", marker_age), ("e/b.csv", 50), (&draft, 50)]);
            assert_refused(&files.input(), "still writing");
        }
    }
}

#[test]
fn empty_draft_folders_are_harmless_only_if_the_marker_came_after_them() {
    for (drafts_age, data_age, is_finished) in [(60, 70, true), (40, 70, false), (60, 40, false)] {
        let files = aged(&[("e/a.csv", data_age), ("e/_SUCCESS", 50)]);
        fs::create_dir(files.path("e/_temporary")).unwrap();
        set_modified(&files.path("e/_temporary"), SystemTime::now() - Duration::from_secs(drafts_age));
        assert_eq!(rows(&files.input()).is_ok(), is_finished, "{drafts_age} {data_age}");
    }
}

#[test]
fn an_unfinished_partition_is_refused_behind_a_link_and_under_any_committer() {
    for draft in ["t/_temporary/0/b", "t/.spark-staging-5f2c/b"] {
        let files = aged(&[("t/day=1/a", 101), ("t/_SUCCESS", 100), ("t/day=2/h=0/a", 5), (draft, 0)]);
        std::os::unix::fs::symlink("t/day=1", files.path("first")).unwrap();
        std::os::unix::fs::symlink("t/day=2", files.path("latest")).unwrap();
        let partition = |name| Input { edges: vec![files.path(name)], ..Input::default() };
        assert_eq!(rows(&partition("first")).unwrap(), ["1 2"]);
        assert_refused(&partition("latest"), "still writing");
        assert_refused(&partition("t/day=2"), "still writing");
    }
}

#[test]
fn a_partition_is_refused_while_the_write_that_added_to_it_is_unfinished() {
    let files =
        aged(&[("t/day=1/a", 101), ("t/_SUCCESS", 100), ("t/day=2/h=0/a", 5), ("t/_temporary/0/b", 0)]);
    let partition = |name| Input { edges: vec![files.path(name)], ..Input::default() };
    assert_eq!(rows(&partition("t/day=1")).unwrap(), ["1 2"]);
    assert_refused(&partition("t/day=2"), "still writing");
    assert_refused(&partition("t/day=2/h=0/"), "still writing");
}

/// The metadata of an Iceberg table whose one snapshot has no files, and to which so many columns have been `added` since.
fn iceberg_metadata(table: &str, added: usize) -> String {
    let schema = |count: usize| {
        let names = ["id", "age", "risk", "score"][..count + 2].iter().zip(1..);
        let fields =
            names.map(|(name, id)| json!({"id": id, "name": name, "required": false, "type": "long"}));
        json!({"type": "struct", "schema-id": count, "fields": Vec::from_iter(fields)})
    };
    let snapshot = json!({"snapshot-id": 7, "sequence-number": 1, "timestamp-ms": 1, "schema-id": 0,
        "summary": {"operation": "append"}, "manifest-list": format!("{table}/metadata/snap-7.avro")});
    json!({"format-version": 2, "table-uuid": "0b5e6c1a-52f3-4c7e-9d1b-7a0c3e8f2d64", "location": table,
        "last-sequence-number": 1, "last-updated-ms": 1, "last-column-id": added + 2,
        "schemas": Vec::from_iter((0..=added).map(schema)), "current-schema-id": added,
        "partition-specs": [{"spec-id": 0, "fields": []}], "default-spec-id": 0, "last-partition-id": 999,
        "sort-orders": [{"order-id": 0, "fields": []}], "default-sort-order-id": 0,
        "snapshots": [snapshot], "current-snapshot-id": 7})
    .to_string()
}

#[test]
fn a_pinned_iceberg_table_keeps_the_schema_with_which_it_was_planned() {
    // Avro's header: its schema, of 41 bytes, and a marker of 16.
    let no_manifests = b"Obj\x01\x02\x16avro.schema\x52{\"type\":\"record\",\"name\":\"ml\",\"fields\":[]}\x000123456789abcdef";
    for added in [0, 1] {
        let files = Files::new(&[("e", b"1,2"), ("v/metadata/snap-7.avro", no_manifests)]);
        let commit = |added: usize| {
            let path = files.path(&format!("v/metadata/v{}.metadata.json", added + 1));
            fs::write(path, iceberg_metadata(&files.path("v"), added)).unwrap();
        };
        commit(added);
        let planned = files.input().plan().unwrap();
        assert_eq!(planned.fields.len(), 1 + added);
        commit(added + 1);
        let again = Input { pinned: planned.versions.clone(), ..files.input() }.plan().unwrap();
        assert_eq!((again.fields, again.versions), (planned.fields, planned.versions));
    }
}
