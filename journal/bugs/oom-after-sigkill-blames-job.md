# A node that was killed outright takes another program's out-of-memory kill for its own

**State:** open.

**How it showed.** Three nodes are sent `SIGKILL` in turn, and while each is down the kernel kills some other program on its host for its
memory. With no checkpoint between them, the running job fails for crashing the nodes.

**Cause.** The kernel's count of such kills is the whole host's, and says neither whom it killed nor when.

**What was tried.** A node writes down the kills that it has outlived, and that it was sent `SIGTERM`
([others-oom-blames-job](others-oom-blames-job.md)). After `SIGKILL` it can write nothing. The kernel's log names the victim, but a node
may seldom read it, and that was not tried.

**Test.** `tests/known_issues/test_oom_after_sigkill_blames_job.py`, which is expected to fail.
