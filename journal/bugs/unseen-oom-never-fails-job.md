# A job that gets nodes killed under a limit that they cannot see is never failed

**State:** open. **Found by** reading, during [an earlier mend](oom-after-sigkill-blames-job.md).

**How it shows.** A node runs in a container that is made anew at each start, and may not read the kernel's log. A group above the container has less memory than `--memory`. The kernel kills the node,
which comes back and reports no crash. So the job goes on being tried, and the node is left out for failing again and again (P35). This has been shown only with made-up figures.

**Cause.** All that the new process can learn is that the last had room to spare, and that the host's count of kills has risen.

**Why it stays.** A node that gets `SIGKILL` while another program is killed for its memory learns exactly the same, and P35 says that this counts against no job.
No rule on that evidence keeps both halves of the promise. Failing a sound job is the worse mistake.

**Test.** `a_kill_under_a_limit_that_a_new_container_cannot_see_is_put_down_to_memory` in `src/daemon/crash_record.rs` is expected to fail. The test before it has the other case.
