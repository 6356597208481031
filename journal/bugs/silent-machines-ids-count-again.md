# A job was confirmed with one copy of its ids on a silent machine

**State:** mended. **Found by** seed 800128 of the simulation with `--operator`.

**How it showed.** A machine lost power, and the others worked on without it. A connection between two of them was then reset. The job was `done` while some of its snapshot's ids were only on the dead machine and one other.

**Cause.** A silent machine's copies were in doubt only while it was bypassed, and any interruption of the work ends a bypass.

**Fix.** They stay in doubt until the machine speaks or fails.

**Test.** `a_silent_machines_ids_do_not_count_again_when_another_fault_interrupts_the_work_without_it` in `crates/coordinator/src/cluster/tests/durability.rs`.

**Cost.** After two such faults together, a commit may wait until the machine counts as failed, which takes 8 s by default.

**Attempt to break it.** None yet.
