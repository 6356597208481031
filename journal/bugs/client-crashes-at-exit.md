# A command could crash as it exited

**State:** mended, without a test. **Found by** the audit.

In an audit on an overloaded host, one of 2,597 runs of `phantom result` wrote its whole download and then died of SIGSEGV. So a script would have taken a good download for a failed one.

The kernel's record has the instructions of glibc's `pthread_detach`, on the main thread. That function marks a thread as detached and then reads its flags. If the thread ends in between, it frees the memory that holds them.
A command ended by telling its runtime's workers to stop and then dropping their handles, which is that race once for each core.

Commands now leave their runtime to the end of the process. A node still shuts its own down, so that its tasks are dropped as before, and could in principle meet the race as it exits.

No test provokes the race. The audit's rule that downloads are whole or absent is what found it.

**Attempt to break it.** None yet.
