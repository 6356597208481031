# A job that gets nodes killed under a limit that they cannot see is never failed

**State:** mended. **Found by** reading, during [an earlier mend](oom-after-sigkill-blames-job.md).

**How it shows.** A node runs in a container that is made anew at each start, and may not read the kernel's log. A group above the container has less memory than `--memory`. The kernel kills the node,
which comes back and reports no crash. So the job goes on being tried, and the node is left out for failing again and again (P35). This has been shown only with made-up figures.

**Cause.** All that the new process can learn is that the last had room to spare, and that the host's count of kills has risen.

**Fix.** A node that gets `SIGKILL` while another program is killed for its memory learns exactly the same, and P35 says that this counts against no job. So one such death proves nothing.
But the record counts them, and from the third in a row the node reports a crash. Any other end of the process starts the count afresh. The leader's usual rules then apply, which need five crashes with no checkpoint between them.

**Test.** `kills_in_a_row_under_a_limit_that_a_new_container_cannot_see_are_put_down_to_memory` in `src/daemon/crash_record.rs`. The figures are still made up: no real container was tried.

**Cost.** A job could be failed wrongly if nodes were killed from outside seven times or more under it, and each time the kernel had just killed something else on that host.
