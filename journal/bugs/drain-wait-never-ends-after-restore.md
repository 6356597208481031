# `drain --wait` never ended after a restore

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** A restore into an empty store forgot the drain, and the command waited in silence (P39).

**Cause.** It looked only for a node that was drained, given up or not listed.

**Fix.** A node that is up and not draining ends it with an error too.

**Test.** `a_drain_has_ended_only_when_the_catalogue_says_that_the_node_was_drained` in `crates/client/tests/client/failures.rs`.

**Cost.** None.

**Attempt to break it.** It found [the same for a node that is down](drain-wait-of-down-node-never-ends.md), which is mended.
