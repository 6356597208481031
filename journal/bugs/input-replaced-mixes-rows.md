# A file that was replaced during a load gave properties to the wrong vertices

**State:** mended.

**How it showed.** A vertex file was put in place again with its rows in another order. Ids came from one version and properties
from the other.

**Cause.** Only the length of a file was checked, and only when it was opened.

**Fix.** The plan records each file's inode and the time at which that last changed, which no program can set. Both are checked
when the file is opened and after every read, in every attempt (`stamp.rs`, `file.rs`). Another machine cannot compare those. It
requires the same length and time of modification, or else a copy on its own disk that has not changed since the plan was made,
and then holds itself to the version that it first saw (`notes.rs`).

**Test.** `crates/io/tests/tables/versions.rs`, `a_file_of_the_same_length_and_age_is_not_taken_for_the_one_that_was_planned` and
`a_file_that_is_overwritten_while_it_is_open_is_not_read_on`; `crates/ingest/tests/load/resuming.rs`,
`a_later_attempt_does_not_add_the_edges_of_a_file_that_has_been_replaced`; and two tests of other machines in `notes.rs`. What is
in `crates/io/tests` was seen to fail with the readers of 9fc7536. The reproduction now says `held`.

**Cost.** One `fstat` for each read, and 32 KiB of a local file for the plan and for each split. `chmod`, `touch` or a new hard
link during a load fails it. So does a fresh copy on a machine whose clock is further ahead than the copy is old. A plan's files
have a new field.

**Attempt to break it.** With pretended stamps, another machine accepted a replacement of the same length and age that came before
its first read, and any older copy of the same length. It now refuses a file that has changed since the plan, and a copy whose
first or last 16 KiB differ (two more tests in `notes.rs`, which failed before). A copy that differs only in between was
[mended later](copies-differ-in-the-middle.md). A container on the coordinator's host now counts as another machine, where its own copy
has another inode: a node in a mount namespace of its own loaded an equal copy, and refused a different one. NFS was not tried.
