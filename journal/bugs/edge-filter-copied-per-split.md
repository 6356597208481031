# An edge filter was copied for each split

**State.** mended.

**How it showed.** A filter of 1 MB over 600 tiny files took each node to three times its limit, and the load was refused.

**Cause.** Splits share their table in memory, but each was sent with its own copy.

**Fix.** A plan is sent with each table and each distinct dialect once, and its splits refer to them by number
(`tables/packed.rs`).

**Test.** `crates/io/tests/tables/folders.rs`, `a_plan_is_sent_with_its_filter_and_its_names_once`. What is in `crates/io/tests`
was seen to fail with the readers of 9fc7536. The reproduction now says `held`.

**Cost.** A load's order has a new form. So has the fingerprint of its input: files that are loaded again after the upgrade do not
count as the same input for `rerun`.

**Attempt to break it.** Not yet made.
