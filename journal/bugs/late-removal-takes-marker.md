# In S3 a removal that comes late can take a later table's `_SUCCESS`

**State:** open.

**How it showed.** A publisher is frozen between its last look at its turn and its request to remove `_SUCCESS`, and wakes after
another has published in that folder. The later table is whole, but has no marker until its command is run again. A later
`result.parquet` could be removed in the same way.

**Cause.** Those two names recur, and S3 cannot make a removal depend on another object.

**What was tried.** `result.parquet` is now removed with `If-Match`, and a tag that was read during the turn. That spares a later
download, unless it has the very same bytes or the server ignores the header. It does nothing for the marker: all markers are
empty, as readers expect, and so have one tag. Two other ways were weighed and not built. A signed URL that expires within the
lease would fail every removal from a machine whose clock is a second slow. And the woken process cannot safely write the marker
back, since it cannot tell that the table is whole.

**Test.** `crates/io/src/tables/publish/tests.rs`, `a_removal_that_reaches_s3_late_leaves_a_later_marker`, is expected to fail.
For the part that is mended there is `python/tests/test_s3.py`, `test_a_removal_that_is_served_late_spares_a_later_download`,
which failed before; and `a_leader_that_wakes_at_any_step_leaves_a_later_table_whole` no longer excuses the loss of a download.

**Cost.** Removing a download in S3 takes two more requests, and a connection of its own.
