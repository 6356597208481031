# A slow machine with several nodes was found one node at a time

**State:** mended.

**How it showed.** In [a rehearsal](../real-size.md), a slowed machine with eight nodes held up the night for 200 s.

**Cause.** Each node had to raise a suspicion of its own and lose three comparisons, while the traffic of the others on its machine counted in its favour.

**Fix.** A verdict on a link holds for all nodes of that machine and host, until it is lifted. Nodes may have their own disks and cores, so a verdict on those
has the others measured at once.

**Test.** `crates/coordinator/src/membership/health/tests.rs`, `the_nodes_of_a_slow_machine_are_found_together_although_only_one_raises_a_suspicion`, which found one
node of four without the fix. The rehearsal was not repeated.

**Cost.** A wrong verdict on a link leaves out a whole machine. Nodes of one thread that compete for a core are still not noticed, like any other competition for a processor.

**Attempt to break it.** Two faults were found in the state machine, and mended. The sound nodes beside a slow disk were measured for as long as it was slow, 876 times in ten minutes.
Now only a new verdict has them measured (`the_sound_nodes_beside_a_slow_one_are_not_measured_for_as_long_as_it_is_slow`). And one stopped process, whose link seems slow too, took its whole machine
with it (`a_node_whose_link_seems_slow_because_it_is_stopped_does_not_take_its_machine_with_it`). Both tests failed before.
