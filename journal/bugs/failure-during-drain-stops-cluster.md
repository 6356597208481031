# A failure during a drain stopped two sound machines

**State:** mended.

**How it showed.** One of three machines failed while another was being drained. No job ran, and no copy was rebuilt.

**Cause.** A draining node was never taken back into the ring.

**Fix.** It is when the others are too few, and is not retired meanwhile. Its drain goes on when they are enough again.

**Test.** `crates/coordinator/src/cluster/tests/absences.rs`, `a_draining_node_works_while_the_others_are_too_few_and_leaves_afterwards`.
Without the fix no pass started. The reproduction says `held`.

**Cost.** None known.

**Attempt to break it.** The rule was read, and the reproduction holds. So do 340 new seeds of the simulation, which drains nodes.
