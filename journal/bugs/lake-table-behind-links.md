# A folder of links into a Delta table loaded its deleted rows

**State:** mended.

**How it showed.** `week/mon` was a link to `delta/day=1`. Loading `week` brought a deleted edge back, with no warning (P61). Links to an unfinished partition loaded half
of it.

**Cause.** Only the path that the user gave was checked for a table around it.

**Fix.** Each folder to which a link has led is checked as if it had been named (`refuse_linked` in `crates/io/src/tables/listing.rs`).

**Test.** `links_do_not_hide_that_a_file_is_in_a_table_with_a_log_or_an_unfinished_one` in `crates/io/tests/tables/folders.rs`, which failed before.

**Cost.** Each file's path is resolved once more, and each linked folder costs a look at the folders above it.

**Attempt to break it.** The first cases are refused on a cluster. Two things were found and mended. A link hid the name of a DuckLake file
(`a_link_does_not_hide_the_name_that_marks_a_file_as_part_of_a_table`, which failed before). And a table's root was searched for drafts once for each partition, so a
link to 6,000 of them took 65 s on a busy machine, against 10 s before the fix. A listing now searches each root once, and takes no longer than before
(`the_root_of_a_table_is_searched_once_for_all_its_partitions`).
