# A request for wide rows took nodes past their limit, and failed another user's job

**State:** mended.

**How it showed.** `result --top 10000 --with` a column of 150 kB took nodes far past `--memory`. Another user's pass was stopped for it twice, and its job failed as too large.

**Cause.** A node checked the 4 MiB of an answer only after it had gathered a whole column, and never counted the string ids that stand for components and
parents. The memory limit stops whatever work comes to a safe point next, and the leader takes a pass that was stopped to have outgrown its grant.

**Fix.** Rows are counted against an allowance before they are copied, chunk by chunk, string ids included. A holder sends its rows only if they are within their
share of the 4 MiB, and otherwise their size, so the node that gathers them refuses before they have travelled.

Requests also run in *spare* memory now. Work that was promised its memory and finds no room first stops every request on its node, waits up to 2 s for their memory,
and looks again. So a pass is stopped, and blamed, only if the node is at its limit with no request left on it. A request for rows gives way to another node's
lookup in the same way.

**Test.** `tests/cluster/rows.rs`, `rows_that_would_not_fit_in_memory_are_refused_before_they_are_gathered`; 9fc7536 gathers all 400 MB.
`crates/runtime/tests/budget.rs`, `work_in_spare_memory_is_stopped_in_place_of_work_that_fits_without_it`. The reproduction says `held`.

**Cost.** Rows of very uneven width take one more round. An answer whose string ids take it past 4 MiB is now refused, as documented. A request may be refused
while a run is at the limit. Two messages between nodes have changed.

**Attempt to break it.** Not yet made.
