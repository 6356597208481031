# A lost machine restarts the jobs of every group, if they use another snapshot's result

**State:** mended. **Found by** an independent check of clients' records.

**How it shows.** Three groups run jobs that use last night's result and have no checkpoint yet. One machine is killed, and all three start again from superstep 0.

**Cause.** `reroute_passes` stops a pass with foreign outputs or a directory, since those count as unread until its first checkpoint. They were read before its first superstep.

**Fix.** They count as read once a superstep has ended, which takes every member.

**Test.** `a_lost_machine_stops_no_other_groups_pass_that_has_read_another_snapshots_result` in `crates/coordinator/src/cluster/tests/uses.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
