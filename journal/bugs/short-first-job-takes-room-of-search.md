# Endless jobs take a search's room if they join the pass of a short job

**State:** open. **Found by** an independent attempt to break the fixes.

**How it shows.** On three nodes of 64 MiB, a user submits 14 PageRanks of 200 iterations and then 60 endless ones. A short one leads a pass, endless ones fill its other lanes, and another user's search waits 31 s (P51).

**Cause.** [The room for a search](short-search-waits-for-memory.md) is kept only if the first job of a pass is very long.

**The fix to try.** Keep it if any job that may join is. That has not been tried.

**Test.** `so_do_those_that_join_the_pass_of_a_short_job` in `crates/coordinator/src/cluster/tests/waits.rs` is expected to fail. The short jobs must be an earlier batch, since within one an endless job leads.
The model shows it at about a quarter of the sizes of memory that hold one to five PageRanks beside the search.
