# An edge filter was copied for each split

**State:** mended.

**How it showed.** A filter of 1 MB over 600 tiny files took each node to three times its limit, and the load was refused.

**Cause.** Splits share their table in memory, but each was sent with its own copy.

**Fix.** A plan is sent with each table and each distinct dialect once, and its splits refer to them by number
(`tables/packed.rs`).

**Test.** `crates/io/tests/tables/folders.rs`, `a_plan_is_sent_with_its_filter_and_its_names_once`. What is in `crates/io/tests`
was seen to fail with the readers of 9fc7536. The reproduction now says `held`.

**Cost.** A load's order has a new form. So has the fingerprint of its input: files that are loaded again after the upgrade do not
count as the same input for `rerun`.

**Attempt to break it.** 600 files with long headers, whose first rows were at different offsets, still took each node to 150 MiB
of its 128, since each dialect had its own copy of the names. Names are now sent once, and not at all for columns that are not
read (`a_plan_does_not_grow_with_the_names_in_files_that_differ`, which failed before). On a cluster that 9fc7536 had written, a
load's key and a batch's key were still known, and `rerun` worked on the same snapshot. It was refused only on a new load of the
same files, as the cost says.
