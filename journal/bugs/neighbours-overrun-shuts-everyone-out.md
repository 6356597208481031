# One job's overrun makes another user's job shut everyone out

**State:** mended.

**How it showed.** An independent test of memory and progress found it. Bob's job reached a node's memory limit for a moment, beside Ann's long PageRank of a few MiB.
Ann's job was restarted to run alone. From then on even short searches waited, on nodes that were nearly empty.

**Cause.** The limit stops whichever work comes to a safe point next. `narrow_pass` in `crates/coordinator/src/cluster/faults.rs` blames that pass's jobs, whoever
overdrew, and they stay isolated until they end.

**Fix.** A node charges each array and each allocation of 32 KiB or more to the work that made it (`crates/runtime/src/memory/account.rs`). At the limit it
stops the pass or load that is furthest beyond its grant, and the others wait for that memory. A stopped job runs alone only until its next checkpoint.
Work that overruns in smaller allocations, and the building of a layout, cannot be told from their neighbours, so a pass may still be stopped for those.

**Test.** `the_work_that_is_beyond_its_promise_is_stopped_whichever_reaches_the_limit` in `crates/runtime/tests/budget.rs`, and
`a_job_that_reached_the_limit_shuts_nobody_out_once_it_has_saved_alone` in `crates/coordinator/src/cluster/tests/waits.rs`. The reproduction says `held`.

**Cost.** 16 bytes and a few atomic operations for each such allocation. A pass may wait up to 10 s for the memory of one that is stopped.

**Attempt to break it.** None yet.
