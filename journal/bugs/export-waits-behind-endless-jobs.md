# An export waited for ever for memory

**State:** mended.

**How it showed.** An export of under a second never started beside another user's endless jobs.

**Cause.** An export could not hold the reservation.

**Fix.** [The rule for every wait](every-wait-ends.md), under which an export ages like a job.

**Test.** `crates/coordinator/src/cluster/tests/waits.rs`, `a_pass_is_suspended_for_an_export`, which fails on the earlier scheduler. The reproduction says `held`.

**Cost.** An export also waits while room is made for work that has waited longer.

**Attempt to break it.** The reproduction was run again, and the export was done after 31 s. [Loads and other exports](loads-and-exports-never-yield.md) are not suspended for it.
