# One job's filter of exactly 1 MiB failed every job in its pass

**State:** mended.

**How it showed.** A job with `uses` and a filter of the greatest length was accepted. Then 118 of another user's jobs, which had no filter, failed with "bad filter".

**Cause.** Binding a job to the results that it uses adds a comment to its filters, which took this one past the limit. A node treated a filter that it could
not parse or bind as a fault of the run, and the leader failed the whole pass for it.

**Fix.** A node parses a filter as its user wrote it, so that job now runs. Preparing filters can no longer fail: any error is among that filter's verdicts, as an
error on a row already was, and fails only the lanes that have it. The reason is cut to 1,000 letters, since it is repeated for each shard.

**Test.** `tests/cluster/uses.rs`, `a_filter_of_the_greatest_length_may_read_a_result_beside_other_jobs`; against 9fc7536 that job and its neighbour both fail.
`crates/node/src/filters.rs`, `a_filter_that_cannot_be_parsed_or_bound_is_refused_alone_and_briefly`. The reproduction says `held`.

**Cost.** None known.

**Attempt to break it.** Nothing was found. Jobs with `uses` ran with 1 MiB in `where`, in `sources_where` and in both, and with a filter that ends in
a comment. Two jobs of the same batch, whose filters could not be parsed or bound, failed alone.
