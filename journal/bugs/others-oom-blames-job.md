# Another program's out-of-memory kill made a rolling restart fail a job

**State:** mended.

**How it showed.** The host's count of such kills rose once. Three nodes were then restarted in turn, and the running job failed for
crashing them.

**Cause.** A node took its last process for one that ran out of memory if the count had risen at any time since that process started.

**Fix.** A process reads the count twice a second, and writes down each value that it has outlived. A kill of another program in the second
before a node's death, or while it is down, is still taken for its own.

**Test.** `src/daemon/crash_record.rs`, `a_kill_that_the_process_has_outlived_is_not_taken_for_its_own`. It calls the new code, so it was
not run without the fix. The reproduction says `held`.

**Cost.** One more thread in each node.

**Attempt to break it.** Not yet made.
