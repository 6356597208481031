# A node that was killed outright took another program's out-of-memory kill for its own

**State:** mended.

**How it showed.** Three nodes were sent `SIGKILL` in turn, and while each was down the kernel killed some other program on its host for its
memory. With no checkpoint between them, the running job failed for crashing the nodes.

**Cause.** The kernel's count of such kills is the whole host's, and says neither whom it killed nor when.

**Fix.** A rise of that count is no longer enough (`src/daemon/crash_record.rs`). The kernel's log decides, if the node may read it and it names every victim
since. Otherwise a control group that has outlasted the process must have counted a kill, and the process must have had most of its memory or been near a limit. Without either, the process
must have been near a limit when last seen: it held as much as was left, on the host or in any group above it. It looks more often as that room shrinks, up to 40 times a second.

**Test.** `tests/sandboxed/test_oom_after_sigkill_blames_job.py` is now an ordinary test, and fails on `faf19f1`. A second test there shows that a job whose nodes
have the last of the memory still fails. `crash_record.rs` and `memory_kills.rs` test each kind of evidence. All of these use made-up figures: no process was really killed for its memory.

**Cost.** The record has a second line, which earlier builds pass over, and its thread is now a task. Two cases stay undecidable for a node that cannot read the log and whose group is
made anew at each start. One that is killed by hand while it is near a limit, just as the kernel kills something else, is blamed. One that is killed under a limit that it cannot see is not, so its job is
not failed, and the node is left out for failing again and again.

**Attempt to break it.** A load really grew three nodes from 32 MiB each, and a stand-in for the kernel kept the host's figures true and killed the largest at 390 MiB in all. With neither
the log nor a control group, each kill was put down to memory, and the load failed at the third with that reason. The kernel's own killer has still not been tried.
