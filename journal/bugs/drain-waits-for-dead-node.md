# A drain never ended if its node died

**State:** mended.

**How it showed.** `drain --wait` still waited 90 s after every copy had been rebuilt.

**Cause.** Only a node that was up was ever retired by repair.

**Fix.** A draining node that has been down for eight failure timeouts is retired once nothing is under-replicated, as one that is down is
when it is drained.

**Test.** `crates/coordinator/src/cluster/tests/absences.rs`, `the_drain_of_a_node_that_dies_ends_once_its_copies_are_rebuilt`. Without the
fix the node stayed listed. The test beside it shows that one with a last copy stays. The reproduction says `held`.

**Cost.** None known.

**Attempt to break it.** The rule was read for a node that might be forgotten with a last copy, and none was found. The reproduction holds.
