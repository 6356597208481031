# An export that waited for memory had layouts dropped and built without end

**State:** mended.

**How it showed.** Under random events in the state machine, once jobs were also submitted to loads: the leader never stopped giving orders.

**Cause.** The oldest idle layout is dropped when more than two snapshots have one. An export did that although it could not start even then, and the jobs that waited on
that layout built it again at once.

**Fix.** No layout is dropped for work that would still not fit (`scheduler/layouts.rs`).

**Test.** `crates/coordinator/src/cluster/tests/crowd.rs`, `so_they_do_among_long_loads_and_exports_and_changes_of_leader`, which fails without the fix.

**Cost.** None known.

**Attempt to break it.** In 400 random histories of the leader, many with exports, up to four snapshots and scarce memory, the leader always stopped giving orders and every export ended.
