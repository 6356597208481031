# A rare quoted line break fails a load

**State:** open.

**How it showed.** At 9fc7536: a valid file with one quoted line break, which lay across a multiple of 8 MiB, was refused.

**Cause.** Suspected, from reading the code. The file is split unless a sample meets a quoted line break, and a split that begins inside one
fails the load (`crates/io/src/tables/csv/read.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_rare_line_break_fails_load.py`, which is marked as expected to fail.
