# A small packed file filled the disks past its user's quotas

**State:** mended.

**How it showed.** With default quotas, a Parquet file of 1.3 MB took a disk of 400 MiB to 391 before its load failed. A node was left out, and another user's job began again.
With quotas of 20 MiB it took 111. A gzipped file of 50 million repeated edges loaded under quotas of 60 MiB, with 163 MiB of scratch files. On a small disk it filled that
in attempt after attempt.

**Cause.** [The first mend](dictionary-escapes-load-quota.md) compared each node's bytes with the whole cluster's allowance. By default that allowance was all the room
on the disks, although the default quota falls as they fill. Edges that were read, and scratch files, counted against nothing.

**Fix.** In a user's load each node reports what it has stored, how many edges it has read and what its scratch files hold, whenever one of them has moved by a sixteenth of an even share
of its limit. The leader checks the sums, so skew does not matter, and fails the load for good as `over_quota`. The default quota leaves a load half of what it shows, or its estimate.
[The limits](../../docs/limits.md#quotas) have the table. The operator's loads have no allowance, and report nothing.

**Test.** In `tests/api/limits.rs`, `the_edges_that_a_load_reads_count_against_its_quotas_although_they_are_repeats` and
`a_load_is_stopped_while_it_reads_once_its_scratch_files_pass_its_quota` failed on the earlier build. In `crates/coordinator/src/cluster/tests/quotas.rs`,
`a_load_fails_for_good_once_all_its_nodes_together_have_passed_a_quota` and `by_default_a_load_may_fill_half_of_the_disks_or_store_its_estimate` failed with the sum and the halving
taken out. The four cases above now fail at once with the quota's message, at peaks of 206, 46, 7 and 2 MiB, and the other user's job runs on.

**Cost.** There is a new report, and a load's order has new fields. A user's load looks at four counters every 10 ms. It may pass a limit by a sixteenth, and by what it writes until the
leader has heard. A gzipped file whose edges, at 16 bytes each, pass a quota is now refused as the same file is unpacked. So, by default, is a load that would store both more than its estimate
and more than half of the room on the disks, in two copies. Scratch files [can still pass a quota that is near the estimate](scratch-passes-a-tight-quota.md).

**Attempt to break it.** It found one fault. The default quota was halved for the edges that a load reads too, although an estimate may take all of it. Under a default of 31 MiB a gzipped file of 1.5 million edges,
which stores under 3 MB, was refused while the same file loaded unpacked. Only what is stored and scratch files are now held to half.
`by_default_a_packed_file_may_hold_as_many_edges_as_are_accepted_unpacked` failed before. The file now loads, and one of 100 million repeated edges is still refused, with a disk of 400 MiB at 17.
The first is still refused under a chosen quota of 16 MiB, under which it used to load, as the cost above says.

On three nodes of 128 MiB, ten other loads succeeded with both quotas at 1.1 times the larger of their snapshot and 16 bytes a row. They had up to 24 million rows, in gzipped text and in Parquet,
with string ids of up to 204 bytes, with dictionaries, and with a filter that kept 3 rows in 100. With quotas 2% over the edges, four loads outlived the kill and return of a node, so nothing counted twice.
A fifth was refused for memory while the node stayed away. No user's load could be made to yield, since others ran beside it, so that case was only read.

By reading, a scratch file adds to the count and to its own size before it writes, so a failed write leaves them equal. The sums are of bytes and rows that have passed through the nodes, and cannot overflow.
A node reports once in 10 ms at most, and only a change.
