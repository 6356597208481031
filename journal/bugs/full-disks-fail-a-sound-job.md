# A job fails, and does not wait, while every disk is full

**State:** open. **Found by** a check of the manual against the promises.

**How it shows.** Another program filled both nodes' disks, and a job failed after about 70 s (P8). It can be rerun.

**Cause.** Work is given up after eight faults without progress, so that a job whose output fits nowhere ends.

**The fix to try.** Tell the two apart by the room that the disks had before the attempt. That has not been tried.

**Test.** `a_job_waits_while_another_program_has_filled_every_disk` in `crates/coordinator/src/cluster/tests/sitting_out.rs`, which is expected to fail.
