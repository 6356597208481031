# `drain --wait` never ended for a node that was down at a restore

**State:** mended. **Found by** an independent attempt to break the fixes.

**How it showed.** The node died during its drain, and a backup was restored. The command waited in silence, although a new `drain` was refused with the reason (P39).

**Cause.** `status` does not say whether a node that is down is draining, or can leave.

**Fix.** When it has been down for 10 s with no copy missing, the command asks again.

**Test.** `the_drain_of_a_node_that_is_down_is_asked_for_again_while_no_copy_is_missing` in `crates/client/tests/client/failures.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
