# The audit mended faults before it knew that the users' jobs had survived them

**State:** mended. **Found by** an independent test of waits that never end.

**How it showed.** With over 90 jobs [stranded by a frozen disk](frozen-disk-strands-jobs.md), the audit said that nothing was stuck. It also ran on after `SIGTERM`, and `SIGKILL` would have left its disk frozen.

**Cause.** A fault stayed until the audit's own jobs had ended, and those have no filter. The thaw then freed the users'. The audit is the first process of its namespace, and such a process ignores signals that it has no handler for.
A process that waits for a frozen disk cannot die, and keeps the disk mounted.

**Fix.** When a fault would have been mended, the audit lists the open jobs that are not endless, and leaves the fault until those have ended. Where faults overlap on a cluster that was whole, it mends the later ones and does that for the first.
No limit, draw or order has changed. A warden outside the audit's process namespace kills it and thaws its disks when the command ends, however that happens.

| rejected | why |
|---|---|
| Wait until no job is open | The users never stop submitting |
| Wait before the later faults strike | They would no longer meet a recovery under way |
| Wait also where the cluster was not whole | A shard's only copy may be on the struck machine, and waiting is then right |

**Test.** `audit/test_warden.py`, and the stage `audit sick-disks`. On the build with the bug, of four runs with its seed, one failed in the new wait with 101 jobs open, after the audit's own had ended.
In two the audit's own job was held up, as in CI, and one passed. `SIGTERM` ended one of those in 2 s, with its disk frozen.

**Cost.** Each fault lasts longer, by what its jobs take. In one run each of `sick-disks`, `pieces`, `machines` and `attacks`, on a busy host, that was 1 to 39 s a stage, and at most 20 s a fault.

**Still so.** A disk stays frozen if the warden itself gets `SIGKILL`, as when a whole control group is killed.
