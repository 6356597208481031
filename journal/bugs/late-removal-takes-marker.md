# In S3 a removal that came late could take a later table's `_SUCCESS`

**State:** mended.

**How it showed.** A publisher was frozen between its last look at its turn and its request to remove `_SUCCESS`, and woke after
another had published in that folder. The later table was whole, but had no marker. A later `result.parquet` with the same bytes could be
removed in the same way.

**Cause.** Those two names recur, and S3 cannot make a removal depend on another object. It can make one depend on the object's own tag, but all
markers are empty and so have one tag.

**Fix.** Such a file is first replaced with a tombstone that holds the turn's name, and is then removed with `If-Match` and the tombstone's tag. The
tombstone is copied out of the turn, so that step fails once the turn has been ended. The removal fails once anything else has been written under the
name. A tombstone that is left behind is known for Phantom's own (`crates/io/src/tables/publish/turn.rs`). A server that ignores `If-Match`
has no conditional removal at all, and there only the lease of one second protects a later table.

**Test.** `python/tests/test_s3.py`, `test_a_removal_that_is_served_late_spares_a_later_file_with_the_same_bytes`, failed for both names without the fix.
In `crates/io/src/tables/publish/tests.rs`, `a_removal_that_reaches_s3_late_leaves_a_later_marker` was an expected failure, and
`a_leader_that_wakes_at_any_step_leaves_a_later_table_whole` no longer excuses any loss.

**Cost.** Replacing a table in S3 takes up to five more requests. For a moment the earlier table's marker is not empty. If the publisher is killed
just then, earlier builds refuse that folder.

**Attempt to break it.** A command was frozen before each call of setting a table aside in S3, which buries both names, while another downloaded and set
aside a later table. That table was always whole and marked. The publishers' tests are stricter than before. Not tried: a real server that reads the tombstone
before a turn ends, and writes its copy over a second later.
