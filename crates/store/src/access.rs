//! Tells a file that this process cannot get at from one that is wrong or has changed. Another machine may read the first.
//!
//! The decoders of each format reduce an error to its text, so the difference is noted beside it, for the thread.

use std::cell::Cell;
use std::io;

use crate::file::{CHANGED, OUTSIDE, STOPPED};

thread_local! {
    static HAS_FAILED: Cell<bool> = const { Cell::new(false) };
}

/// Makes a call on the input, and says whether a mount or S3 failed it meanwhile.
pub fn watching_access<T>(call: impl FnOnce() -> T) -> (T, bool) {
    HAS_FAILED.set(false);
    (call(), HAS_FAILED.take())
}

/// Notes the error of opening or reading a file, unless every machine should take it for the input's.
pub fn note_failure(error: &io::Error) {
    if ![CHANGED, OUTSIDE, STOPPED].contains(&error.to_string().as_str()) {
        HAS_FAILED.set(true);
    }
}
