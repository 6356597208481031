# An old `_SUCCESS` excused an unfinished append

**State:** mended.

**How it showed.** A folder with half of an append was loaded as if it were whole.

**Cause.** Any `_SUCCESS` excused `_temporary`, and an append leaves the last one in place.

**Fix.** `_temporary` refuses its folder, unless it has only empty folders and the marker is newer than they and the data are. So
do the drafts of other committers (`.spark-staging-`, `__magic`) and `._COPYING_` files. A partition is refused if its table has
drafts and it has files that are newer than the marker (`unfinished.rs`).

**Test.** `crates/io/tests/tables/versions.rs`, `the_marker_of_an_earlier_write_does_not_excuse_an_unfinished_one` and the two
after it. What is in `crates/io/tests` was seen to fail with the readers of 9fc7536. The reproduction now says `held`.
`a_folder_that_is_still_being_written_is_refused` expected a marker to excuse a draft file, and now removes the drafts as Spark
does.

**Cost.** Drafts that a finished job left behind must be removed by hand. On S3 times are not compared, so any draft in a table
refuses each of its partitions. An append that failed and then removed its own drafts leaves no sign, and is still loaded.

**Attempt to break it.** A table with drafts was refused through a link, with a trailing slash or dot, and by a nested partition.
A partition was still loaded through a link such as `latest`, or if the table's drafts were in `.spark-staging-`. Both are now
refused (`an_unfinished_partition_is_refused_behind_a_link_and_under_any_committer`, which failed before). A file that is named by
its own path is read whatever lies beside it.
