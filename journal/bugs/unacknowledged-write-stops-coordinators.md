# A write that was never acknowledged stopped every coordinator

**State:** mended. **Found by** a review of the known limits, and shown in the simulation.

**How it showed.** Two machines of seven saw a batch, etcd forgot it in a power cut, and the other five went on. When the two returned, the coordinators exited (P31, P39).

**Cause.** Any stamp that the catalogue lacked, and that no tail could add to it, was taken for a confirmed write's.

**Fix.** The voters are counted again, by the rule for a new leader. If those that lack the stamp rule out its acknowledgement, the leader goes on without it. More disks may be old than that rule allows for, so the catalogue then counts as restored, and nothing that it does not list is deleted.

**Test.** `testing/simulation/tests/simulation/forgetting.rs`, `a_write_that_was_never_acknowledged_stops_no_coordinator`. The model checks that no confirmed write is ever passed over.

**Cost.** The return stops answers for two failure timeouts, and ends the term. Garbage from before it stays until `--abandon-term`. If the write was a revocation, all tokens are revoked. A machine that returns after `accept-loss` no longer stops the cluster either, so only the log tells of what it had.

**Attempt to break it.** None yet.
