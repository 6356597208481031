//! A file counts as unchanged only if that is proved, which its size and time do not.

use std::fs;
use std::time::UNIX_EPOCH;

use phantom_tables::Plan;

use crate::Files;

/// Plans two tables that have just been unpacked with a fixed time, and differ from others only in the `middle`.
fn unpack(files: &Files, middle: u8) -> Plan {
    let rows = "1,2\n".repeat(20_000);
    for name in ["e", "v"] {
        fs::write(files.path("draft"), format!("{rows}{middle},2\n{rows}")).unwrap();
        fs::File::open(files.path("draft")).unwrap().set_modified(UNIX_EPOCH).unwrap();
        fs::rename(files.path("draft"), files.path(name)).unwrap();
    }
    files.input().plan().unwrap()
}

#[test]
fn a_change_in_the_middle_is_seen_though_size_and_time_are_the_same() {
    let files = Files::new(&[]);
    let first = unpack(&files, 3);
    let is_reused = |later: &Plan| {
        [
            later.origins()[0].identity == first.origins()[0].identity,
            later.vertex_identities() == first.vertex_identities(),
            later.proof(None).matches(&first.proof(None)),
        ]
    };
    assert_eq!(is_reused(&files.input().plan().unwrap()), [true; 3]);
    assert_eq!(is_reused(&unpack(&files, 4)), [false; 3]);
    assert!(unpack(&files, 3).proof(None).matches(&first.proof(None)));
}
