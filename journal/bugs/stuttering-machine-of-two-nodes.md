# A machine that stutters is never named if it has two nodes

**State:** mended. **Found by** an independent test of slow machines.

**How it shows.** One of five machines stops for 3.5 s at a time. After 90 s both of its nodes are up and not slow, and a job takes 6 supersteps a second, against 133 before (P38). With one node it [is found](stuttering-machine-never-found.md).

**Cause.** `FailureDetector::hear` in `crates/coordinator/src/membership/detector.rs` took any two late nodes for strain on the whole cluster, and `review_health` measures nothing under strain.

**Fix.** Strain needs late *machines*: one in 32, and two at least. So among 300, a few that are late no longer triple every timeout.

**Test.** `a_machine_that_stutters_is_named_however_many_nodes_it_has` in `crates/coordinator/src/cluster/tests/slow.rs`, and `a_few_late_machines_among_many_are_no_strain` in `busy.rs`.
