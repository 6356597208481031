# On two machines, a load was refused if the second booted late

**State:** mended.

**How it showed.** In the state machine a new leader heard one machine of two. A load was refused after eight failure timeouts, though the other had never been known to fail.

**Cause.** [A load waited](late-nodes-refuse-load.md) only while the leader had heard under half of the machines, and one of two is not.

**Fix.** It waits until the leader has heard more than half.

**Test.** `crates/coordinator/src/cluster/tests/absences.rs`, `a_load_waits_for_the_second_of_two_machines_however_late_it_boots`, which fails without the fix.

**Cost.** If one of two machines is gone for good and the coordinator has restarted since, `load` waits, with the reason, until it is cancelled or a machine is added.

**Attempt to break it.** In the state machine, during the wait, the first machine restarted, the leader changed again, the second machine was being drained, and the load was a user's with a
job beside it. Each load waited and then ended. It was refused only once a machine that had been heard had failed for good. No fault was found.
