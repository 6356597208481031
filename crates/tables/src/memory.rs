//! Asks the process's memory budget before an allocation whose size a file decides.
//!
//! A reader normally stays within the allowance that it was given. A page or a row that is larger than that is still
//! read if the process has the room, and is otherwise refused, with the figure, before anything is allocated.

use std::fmt::Display;

use crate::Error;

/// Fails unless `bytes` more fit under the process's limit. `what` names the thing in `file` that needs them.
pub fn check(bytes: usize, file: impl Display, what: impl FnOnce() -> String) -> Result<(), Error> {
    phantom_runtime::memory::check(bytes).map_err(|shortage| {
        let mebibytes = bytes.div_ceil(1 << 20);
        Error::Memory(format!(
            "{file}: {} takes {mebibytes} MiB to read, so {shortage}; raise --memory",
            what()
        ))
    })
}
