# An edge filter is copied for each split

**State:** open.

**How it showed.** At 9fc7536: a filter of 1 MB over 600 tiny files took each node to three times its limit, and the load was refused.

**Cause.** Suspected, from reading the code. A load's order repeats the filter for each file or 8 MiB of text
(`crates/io/src/tables/split.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_edge_filter_copied_per_split.py`, which is marked as expected to fail.
