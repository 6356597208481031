# A snapshot counted as gone once its unreadable holders were stopped

**State:** mended. **Found by** an independent test of the fixes to requests.

**How it showed.** Both holders failed to read their packs, and were stopped for repair. A load of other input then replaced the snapshot and deleted it (P19).

**Cause.** The leader took a node that had left to have exactly what it had last listed, even if it had said that it could not list everything.

**Fix.** Such a node may have anything that was committed before it left (`replication/departure.rs`).

**Test.** `what_a_node_could_not_read_when_it_was_stopped_may_return_with_it` in `crates/coordinator/src/cluster/tests/away.rs`, which failed before.

**Cost.** Jobs wait for such a node until it returns or is given up.

**Attempt to break it.** An independent test of the operator's tools tried a load of other input after unreadable holders had stopped, and found nothing.
