# `drain --wait` called the holder of a last copy safe to switch off

**State:** mended. **Found by** an independent test of copies, racks and drains.

**How it showed.** A draining node went down, its partner was lost, and both were given up. The waiting `drain --wait` exited with 0.

**Cause.** The client took a node's absence from `status` for the end of its drain.

**Fix.** `status` lists the nodes that were `drained` and those that were `given_up`, and the client believes only the first list.

**Test.** `a_node_that_is_given_up_during_its_drain_is_not_called_drained_until_its_copies_are_elsewhere` in `crates/coordinator/src/cluster/tests/departures.rs`, and `a_drain_has_ended_only_when_the_catalogue_says_that_the_node_was_drained` in `crates/client/tests/client/failures.rs`.

**Cost.** Two new fields in `status`. Draining a node that has been drained now succeeds, where it was `not_found`.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
