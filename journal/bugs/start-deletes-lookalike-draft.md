# A node's first start deleted a file that was not its own

**State:** mended. **Found by** an independent test of the known issues.

**How it showed.** A node was started on a folder with a user's `data/20270102.draft`. The file was deleted in silence.

**Cause.** A start deleted whatever was named like a draft, also where no node had ever run.

**Fix.** Such a folder is refused untouched, with the file's name. Merely sparing the file would have left it to the second start.

**Test.** `a_folder_that_no_node_has_used_is_refused_untouched_if_a_file_is_named_like_a_draft` in `crates/storage/tests/storage/versions.rs`.

**Cost.** None. A file that is put into a node's folder later, under a draft's exact name, is still taken for one.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
