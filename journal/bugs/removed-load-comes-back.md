# A load cannot be cancelled just after the leader has changed

**State:** open.

**How it showed.** An independent test of requests found it. The cluster restarted during a load. `cancel --load` said that there was no such load, and the snapshot then
appeared.

**Cause.** A new leader knows of no load until its client has asked again and its input has been surveyed. Until then `cancel_load` in
`crates/coordinator/src/cluster/loads.rs` finds none.

**The fix to try.** Record a load in the catalogue when it begins, and its cancellation there too.

**Test.** `tests/sandboxed/test_removed_load_comes_back.py` is expected to fail.
