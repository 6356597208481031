//! No text in a user's file passes for a fault that is waited out.

use std::time::{Duration, Instant};
use std::{fs, io};

use phantom_tables::Input;

#[test]
fn a_column_that_is_named_like_a_want_of_descriptors_does_not_make_a_survey_wait() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("edges.csv");
    let name = io::Error::from_raw_os_error(libc::EMFILE).to_string();
    fs::write(&file, format!("src,{name}\n1,2\n")).unwrap();
    let input = Input { edges: vec![file.to_str().unwrap().into()], ..Input::default() };
    let start = Instant::now();
    let error = input.plan().unwrap_err().to_string();
    assert!(error.ends_with(&name), "{error}");
    // A want of descriptors is waited out for two minutes.
    assert!(start.elapsed() < Duration::from_secs(115));
}
