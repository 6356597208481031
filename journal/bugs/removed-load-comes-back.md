# A load cannot be cancelled just after the leader has changed

**State:** mended.

**How it showed.** An independent test of requests found it. The cluster restarted during a load. `cancel --load` said that there was no such load, and the snapshot then
appeared.

**Cause.** A new leader knows of no load until its client has asked again and its input has been surveyed. Until then `cancel_load` in
`crates/coordinator/src/cluster/loads.rs` finds none.

**Fix.** The next leader finds [the load's record](growing-table-fails-waiting-batch.md). It lists the load, and `cancel --load`, `rm --graph` and `token revoke` end it, for every request that waits for it.

**Test.** `tests/sandboxed/test_removed_load_comes_back.py`, and `crates/coordinator/src/cluster/tests/load_records.rs`.

**Cost.** A load whose client has gone with the leader is listed for five minutes.

**Attempt to break it.** None yet.
