# Splitting a job with millions of sources deposed leader after leader

**State:** mended.

**How it showed.** One legal betweenness job with 2.9 million sources, in a batch that asked for groups, took gigabytes of the leader and
stalled it until it was deposed. The next leader did the same.

**Cause.** Each split parsed the job again and copied its sources for each of up to 64 pieces, under the lock.

**Fix.** All copies of a job share one `SourceList`. The leader keeps each open job that lists sources as it was parsed outside the lock
(`work/parsed.rs`), for splits, recomputed pieces, `uses` and early jobs alike. Every piece still carries the whole text in its orders and its
record, so the pieces of one job may carry 16 MiB in all.

**Test.** `crates/coordinator/src/cluster/tests/sources.rs`, `the_pieces_of_a_job_share_the_sources_that_were_read_when_it_was_admitted` and
`a_job_of_megabytes_has_few_pieces_because_each_carries_all_its_text`. Each failed with its part of the fix taken out. The reproduction says `held`:
no leader was deposed, and the peak was 227 MiB.

**Cost.** A job of more than 256 KiB has fewer than 64 pieces, and so spreads over fewer groups. No format changes.

**Attempt to break it.** The reproduction was run again and says `held`. A job's whole record is written whenever a piece starts or ends, so three jobs of a million
sources and twelve of 125,000 were run in four groups. All were done, the coordinator wrote 47 and 24 MiB and stayed within 222 MiB, and another user's job took at most 0.7 s.
