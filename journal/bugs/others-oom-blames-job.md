# Another program's out-of-memory kill made a rolling restart fail a job

**State:** mended.

**How it showed.** The host's count of such kills rose once. Three nodes were then restarted in turn, and the running job failed for
crashing them.

**Cause.** A node took its last process for one that ran out of memory if the count had risen at any time since that process started.

**Fix.** A process reads the count twice a second, and writes down each value that it has outlived. A node that dies of `SIGKILL` cannot
mark its record, so another program's kill between the second before and its restart was still taken for its own, until
[oom-after-sigkill-blames-job](oom-after-sigkill-blames-job.md) was mended.

**Test.** `src/daemon/crash_record.rs`, `a_kill_that_the_process_has_outlived_is_not_taken_for_its_own`. It fails if no new count is
written down. The reproduction says `held`.

**Cost.** Each node reads a few of the kernel's files twice a second.

**Attempt to break it.** With the count rising while each node was down, a rolling restart still failed the job. A node now marks its record
when it is sent `SIGTERM`, and the same restart leaves the job running
(`a_process_that_was_told_to_stop_has_not_crashed_whatever_is_killed_while_it_is_down`).
