# `result --top 1 --out DIR` replaced a joined export

**State:** mended.

**How it showed.** With 9fc7536 the command exited with 0, and left one row where the joined table had been.

**Cause.** Any table of Phantom's counted as an earlier version of any other.

**Fix.** A label says whether its table is joined; for those of 9fc7536 the jobs and the columns' names do. Only a joined export
replaces one, and chosen rows replace no export.

**Test.** `tests/cluster/exports.rs`, `a_joined_table_shares_its_folder_with_no_other_and_only_another_replaces_it`, which 9fc7536
fails at an earlier step, and `crates/io/src/tables/publish/tests.rs`,
`the_labels_of_earlier_builds_tell_a_joined_table_from_a_plain_one`.

**Cost.** Labels have a new field.

**Attempt to break it.** Only its test was run again, after the later changes to publishing. It passes.
