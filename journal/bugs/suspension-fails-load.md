# Another user's job could fail a load

**State:** mended.

**How it showed.** In the state machine. The operator's load was suspended for a short job, went on in half of the memory, and failed when a node said that this was too
little. Two users' loads that ran out of memory whenever they met were started side by side until one failed.

**Cause.** A load's grant could only shrink. Its readers need some least amount, and its layout takes what it needs whatever was granted.

**Fix.** A load that runs out of memory beside other work, and the operator's if it does not fit in what other work has left it, waits for all of the memory and is tried again
(`work/loads.rs`).

**Test.** `crates/coordinator/src/cluster/tests/yielding.rs`, `the_operators_load_does_not_fail_for_lack_of_the_memory_that_it_gave_up` and
`two_loads_that_run_out_of_memory_whenever_they_meet_both_end`. Both fail without the fix.

**Cost.** A load that fits nowhere may be tried once more before it fails. A user's load can now take all of the memory, and is suspended like any other.

**Attempt to break it.** 400 random histories of the leader had users' and the operator's loads among suspensions, new leaders and reports of too little memory at any moment.
No load was tried without end, and no leader panicked. It was not tried on real nodes.
