# A filter on used results took nodes past their limit, and failed another user's job

**State:** mended.

**How it showed.** With no fault, on nodes of 128 MiB. A filter read the `component` of 100,000 vertices that all named one id of 3,000 letters, or the five columns of a `degree`
result of 1.5 million vertices under 16 aliases. Nodes reached 169 MiB, and in three of seven trials another user's PageRank failed as "does not fit".
It is a variant of [the request for wide rows](row-query-fails-others-jobs.md).

**Cause.** There were two.

- A filter held every column that it names of every used result for a whole shard, with the string ids spelled out and then copied. No footprint had that, and the copy asked for no room.
- Both passes were stopped at the limit. The PageRank began again at once, counted as running alone, and met the limit where the other had not yet freed its memory. A node waited
  for a stopped run's own driver, but not for those that the run had started, one for each shard. Nor did anything wait for what the run had asked of other nodes.

**Fix.** `crates/node/src/used.rs` decodes one result at a time, keeps the numbers of a stretch of the shard, looks up each string id once, and spells ids out 2 MiB at a time. Such a filter now runs, where it used to fail.

A pass is not blamed for memory that stopped work holds:

- A node starts no run until every driver of the stopped ones has ended.
- Work that waits for room also stops the requests that begin while it waits.
- A node cannot tell whose a request was. So for 30 s after the leader has stopped an attempt, or until a pass has run alone to its end there, other work that begins on those nodes is not failed at the limit, but tried again.
  That is done eight times at most without a checkpoint, or two jobs that do not fit would excuse each other for ever.

**Test.** `tests/cluster/memory.rs`, `a_filter_on_a_result_whose_rows_all_name_a_long_id_stays_within_the_limit`. Two tests in `tests/cluster/uses.rs` compare filters that take several stretches, or several lookups, with the reference.
For the blame, in the order above: `crates/node/src/running.rs`, `a_stopped_run_is_waited_for_until_the_drivers_that_it_started_have_ended`; `crates/runtime/tests/budget.rs`,
`a_request_that_takes_the_place_of_a_stopped_one_gives_way_too`; and `crates/coordinator/src/cluster/tests/crashes.rs`, `a_job_does_not_fail_for_reaching_the_memory_limit_just_after_another_was_stopped`,
beside `jobs_that_do_not_fit_cannot_excuse_each_other_for_ever`.

**Cost.** A filter that names more than two columns of results decodes them once for each stretch of a large shard, up to 40 times. One whose rows name many different long ids asks the other nodes
more often. A job, load or layout that does not fit may be tried eight more times before it fails. No format or message has changed.

**Attempt to break it.** Seventy random filters, as `where` and as `sources_where`, gave the same vertices as joins in DuckDB. They had up to 16 aliases, often of one job, on up to 1.2 million vertices with int64, short and long string ids, with and without
`--groups`. They read sparse and empty results, `component`, `parent` and `community`, beside `id`, properties and decimals. On 2 million vertices, filters on string ids took as long as before or half as long, and those on int64 ids
about twice as long, in a debug build against a release. The fuzzer found nothing in 1,400 jobs. The test of the limit failed three times of three on the earlier build. Two things were found, and both are mended:

- A filter that had failed for memory could now [run for hours and hold up others](slow-filter-holds-up-lookups.md).
- Beside an endless job, one that did not fit was excused at every turn, because the endless one had just been suspended for it. It needed nine turns of 30 s to fail, and not one. A pass that has begun a checkpoint has no lookup open, so its suspension now excuses nobody:
  `a_job_that_does_not_fit_is_not_excused_by_the_pass_that_saved_and_made_room_for_it` in `crates/coordinator/src/cluster/tests/waits.rs`.

Three users' jobs that all do not fit still excuse each other. Beside an endless job they took three to six minutes to fail, each with its figure, and the endless one went on.
