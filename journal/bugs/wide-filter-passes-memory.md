# A filter on a wide column took a node past its limit

**State:** mended.

**How it showed.** A table had 150 narrow columns and two of long text. In the 46 MiB that `estimate` gave, a job with a filter on the text failed, and took its nodes to 76 MiB.

**Cause.** `estimate` knew nothing of the chunks that filters read, for several shards at once. The node then emptied its caches, and each of the threads that read its disk loaded the same table of blobs again,
at 7 MB each. Those threads cannot be stopped. Nor was room kept for the blobs themselves, so a search among long ids took a node to 72 MiB of 57.

**Fix.** For a job with a filter, `estimate` allows for the largest chunks that the table can have. One thread at a time loads a pack's table (`crates/storage/src/pack_store.rs`). Work that can be stopped keeps room for
a blob before it is read from the node's disk, and again before a column or a section of a checkpoint is decoded. The budget decides when to look by all open reservations together, since each may be small.

**Test.** In `tests/cluster/estimate.rs`, `the_limit_for_a_snapshot_runs_a_filter_on_a_wide_column`, `a_filter_on_a_wide_column_is_stopped_within_a_limit_that_is_too_low_for_it` and
`a_search_among_long_ids_is_stopped_within_a_limit_that_is_too_low_for_it` each failed without their part of the fix, the second not in every run.
`crates/runtime/tests/budget.rs`, `room_that_many_keep_is_refused_although_each_keeps_little`, has the budget alone.

**Cost.** Each such read first looks up the blob's size, which was not timed. `estimate` does not know which columns are the wide ones, so on a table of many columns it asks for more than most filters need.
A blob that comes from another node is still counted only once it has arrived.

**Attempt to break it.** Three algorithms on three graphs ran in exactly their estimated limits, through up to three restarts from checkpoints, and none was stopped. Below the estimate,
the room that is kept for blobs [was counted twice](room-counted-twice.md), and a search that had fitted before now failed. That is mended.
