//! A survey outlasts a want of file descriptors. This is a program of its own, since it lowers the limit on them.

use std::time::Duration;
use std::{fs, thread};

use phantom_tables::Input;

/// Returns the limit as it was.
fn limit_descriptors(most: libc::rlim_t) -> libc::rlim_t {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both calls are given a valid `rlimit`.
    unsafe {
        assert_eq!(libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit), 0);
        assert_eq!(libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: most, ..limit }), 0);
    }
    limit.rlim_cur
}

#[test]
fn a_survey_waits_while_the_process_can_open_no_file() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("edges.csv");
    fs::write(&file, "src,dst\n1,2\n").unwrap();
    for path in [folder.path(), &file] {
        let input = Input { edges: vec![path.to_str().unwrap().into()], ..Input::default() };
        let usual = limit_descriptors(0);
        let planned = thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(Duration::from_millis(500));
                limit_descriptors(usual);
            });
            input.plan()
        });
        assert_eq!(planned.unwrap().edge_rows, input.plan().unwrap().edge_rows);
    }
}
