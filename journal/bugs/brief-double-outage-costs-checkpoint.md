# A second's outage cost a job its checkpoint

**State:** mended.

**Found by:** an independent test of the known bugs.

**How it showed:** Holders of a checkpoint restarted for under a second, and the job began again at superstep 0.

**Cause:** A checkpoint was dropped as soon as it was out of reach. So was the output of a piece.

**Fix:** Both are waited for while they may be on nodes that went down within the failure timeout.

**Test:** `a_checkpoint_is_waited_for_while_its_holders_may_only_be_restarting` in `crates/coordinator/src/cluster/tests/away.rs`.
It was seen to fail before the fix.

**Cost:** A job whose checkpoint is really lost starts again up to one failure timeout later.

**Attempt to break it.** An independent test of the operator's tools tried restarts, pauses and slow boots of two, three and all machines, and found nothing.
