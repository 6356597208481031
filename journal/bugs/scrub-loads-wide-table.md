# The table of a wide snapshot's pack took a node past `--memory`

**State:** mended.

**How it showed.** `a_table_of_very_many_columns_is_loaded_or_refused_within_the_limit` failed once in CI: a node with a limit of
112 MiB reached 136. In 64 more runs on a busy host one node reached 113. When a second load of 12,000 columns was near the
limit just as the scrub began, 20 s after the start, five runs reached 111 to 120.

**Cause.** A snapshot of 12,000 columns leaves a pack of 435,000 blobs on a node. Its table takes 27 MiB in memory and 8 MiB on the disk,
and is handled by the threads that serve the disk, which no limit stops.

- The scrub read a whole copy of it only to check it, kept a list of all its blobs, and looked each up. A node that dropped the table to
  make room for a load thus read it again, when the load might have filled that room. 27 MiB above the point at which work is stopped is 136.
- Sealing the pack and reading its table each held the 8 MiB beside the 27.
- A table that was dropped from the cache while one thread used it was read a second time by the next.

**Fix.** A table is written, read and checked a part at a time. The scrub goes through a table of more than 8,192 live blobs on the disk,
and looks a blob up only if it is not sound where the table lists it. A table that is still in use is found again after the cache was
cleared. The format is unchanged.

**Test.** `the_table_of_very_many_blobs_is_handled_a_little_at_a_time_and_not_loaded_by_the_scrub` in `crates/storage/tests/large_blobs.rs`,
and the tests in `pack.rs` and `table.rs` of that crate. With the fix, 64 runs of the first case peaked at 98 to 107 MiB, and five of the
second at 101 to 104. Its second load, which had been refused, succeeded.

**Cost.** In such a pack the scrub also reads dead copies of blobs whose shard still lives there.

**Attempt to break it.** It found one fault, which the fix had caused. A table was decoded before its checksum was compared, and no checksum covers its size in the footer. With one
flipped bit there, 64 MiB of blobs passed for the table. Zeros decoded as entries, for which 2 GB were allocated in all. Bytes that do not decode were copied again with each part, 26 GB in all, which
grows with the square of the size. A start reads every table in the same way. A table of more than one part (256 KiB) is now checked first, at the cost of reading it twice.
`crates/storage/tests/rotten_footer.rs` failed before, after 17 s.

The rest was only read. An entry across the end of a part is carried over, the encoding is that of 9fc7536, and a table counts only with its checksum and its number of entries. A pack that is removed
takes its cleared table with it, and no process gives a number out twice. Two gaps that were read then have since been [shown and mended](rotten-table-still-counts.md).

**What was left.** Reading, syncing or deleting a blob of such a pack loaded its whole table without first making room for it.
That is [mended too](wide-table-passes-limit.md).
