# A slow machine with several nodes was found one node at a time

**State:** mended.

**How it showed.** In [a rehearsal](../real-size.md), a slowed machine with eight nodes held up the night for 200 s.

**Cause.** Each node had to raise a suspicion of its own and lose three comparisons, while the traffic of the others on its machine counted in its favour.

**Fix.** A verdict on a link holds for all nodes of that machine and host, until it is lifted. Nodes may have their own disks and cores, so a verdict on those
has the others measured at once.

**Test.** `crates/coordinator/src/membership/health/tests.rs`, `the_nodes_of_a_slow_machine_are_found_together_although_only_one_raises_a_suspicion`, which found one
node of four without the fix. The rehearsal was not repeated.

**Cost.** A wrong verdict on a link leaves out a whole machine. Nodes of one thread that compete for a core are still not noticed, like any other competition for a processor.

**Attempt to break it.** Not yet made.
