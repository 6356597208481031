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
`a_column_that_is_wider_than_memory_is_refused_before_it_is_gathered`, in the same file, is the case of the reproduction; on it 9fc7536 reaches the limit.
`crates/runtime/tests/budget.rs`, `work_in_spare_memory_is_stopped_in_place_of_work_that_fits_without_it`. The reproduction says `held`.

**Cost.** Rows of very uneven width take one more round. An answer whose string ids take it past 4 MiB is now refused, as documented. A request may be refused
while a run is at the limit. Two messages between nodes have changed.

**Attempt to break it.** Requests for rows with `parent` ids of 20 kB, four at a time from three nodes, were answered or refused rightly, and
interrupted no pass. Three other ways to blame a pass that is within its grant were found, and are mended. Each of their tests but the last was seen
to fail without its fix, and that one's case was run by hand.

A stopped request needs a thread to free its memory on. If as many passes waited for that as the node has threads for them, they were all stopped
after 2 s. While any waits, every future that is ready now has a thread: `crates/runtime/tests/budget.rs`,
`work_in_spare_memory_gives_way_although_more_passes_wait_for_it_than_there_are_threads`.

A job that ran alone failed at the limit even if repair was using memory beside it. It is now tried again for as long as any node is fetching copies:
`crates/coordinator/src/cluster/tests/crashes.rs`, `a_job_does_not_fail_for_reaching_the_memory_limit_while_repair_is_copying`.

An export of a result whose rows all name one id of 100 kB restarted a PageRank 28 times. An export now gives way to every other run, and shows long
ids a few rows at a time: `tests/cluster/memory.rs`, `an_export_whose_rows_all_name_a_long_id_interrupts_no_pass`.

A node still cannot tell how much each run holds. So a pass that is stopped beside another pass, a load or a repair is still run again job by job,
which costs it time and may cost it a shared checkpoint. It is not failed.
