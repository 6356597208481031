# Laying out vertices that have no message slot took twice the estimate

**State:** mended.

**How it showed.** One node with six threads had the 322 MiB that `estimate` asked for 8 million vertices. Its layout was stopped at the limit, and the job failed.

**Cause.** The sort cuts a table into bands by how many pairs it has (`crates/layout/src/sort`). The table of terminals has a row for every master, and with few pairs one band had half of those.
A band takes about 28 bytes a row while it is sorted, and the threads sorted all bands at once. On one node every thread also made the counters of a cut, for every master, although there is only one cut (`crates/layout/src/cover`).
`estimate` left out the keys of the shards that have been read and are not yet laid out.

**Fix.** A table is cut by its rows or its pairs, whichever are more. No more threads make counters than there are cuts. The limit that `estimate` gives has 18 bytes for each key on its way.

**Test.** `tests/cluster/estimate.rs`, `the_limit_for_a_snapshot_lays_out_many_vertices_that_have_no_message_slot`, whose job failed without the fix. It still failed in half of the runs while the counters were unmended.
`a_table_of_many_rows_has_short_bands_even_if_it_has_no_pair` has the bands.

**Cost.** The layout is the same. The estimated limit is higher where building the layout decides it. A layout is still admitted on the prediction for a power law, so in less memory than
`estimate` gives it can be admitted and then stopped at the limit.

**Attempt to break it.** A graph of 1.2 million pairs on two nodes of eight threads, and a fan on one, were laid out after a restart in exactly the estimated limits of three algorithms.
None was stopped, and each table equalled that of the build before.
