# One job's overrun makes another user's job shut everyone out

**State:** open.

**How it showed.** An independent test of memory and progress found it. Bob's job reached a node's memory limit for a moment, beside Ann's long PageRank of a few MiB.
Ann's job was restarted to run alone. From then on even short searches waited, on nodes that were nearly empty.

**Cause.** The limit stops whichever work comes to a safe point next. `narrow_pass` in `crates/coordinator/src/cluster/faults.rs` blames that pass's jobs, whoever
overdrew, and they stay isolated until they end.

**The fix to try.** Blame only a pass that held more than its grant, and lift a job's isolation once it has run alone within its grant.

**Test.** `tests/sandboxed/test_neighbours_overrun_shuts_everyone_out.py` is expected to fail.
