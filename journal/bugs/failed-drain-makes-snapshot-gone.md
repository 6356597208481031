# A drain that failed let other input replace a snapshot

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** A node that could not read its last copies left as given up. A load of other input then replaced the snapshot, though nobody had run `give-up`.

**Cause.** The catalogue did not tell that departure from the operator's.

**Fix.** It is recorded as a third way of leaving. Whatever is missing and older is then not gone, until the node has returned or been drained.

**Test.** `what_a_node_could_not_read_when_its_drain_ended_is_not_gone` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** A new value in the catalogue. Such a snapshot must be removed before other input can have its name.

**Attempt to break it.** None yet.
