# A lost machine restarts the jobs of every group, if they use another snapshot's result

**State:** open. **Found by** an independent check of clients' records.

**How it shows.** Three groups run jobs that use last night's result and have no checkpoint yet. One machine is killed, and all three start again from superstep 0.

**Cause.** `reroute_passes` stops a pass with foreign outputs or a directory, since those count as unread until its first checkpoint. They were read before its first superstep.

**The fix to try.** Count them as read once every member has reached a superstep.

**Test.** `tests/sandboxed/test_other_groups_jobs_restart.py`, which is expected to fail.
