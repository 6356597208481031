# A repeated `rerun` was confirmed although no keeper had it

**State:** mended. **Found by** an independent attempt to break the fixes for the catalogue.

**How it showed.** On full disks a rerun was written and refused. The command repeated it and exited with 0. With the coordinator's disk, 22 of 24 were lost (P14, P42).

**Cause.** The repeat found the job open, and answered at once.

**Fix.** It goes through `Leadership::repeat`, as a batch's does.

**Test.** `nor_is_a_repeated_rerun_confirmed_behind_a_write_that_no_keeper_has` in `testing/simulation/tests/simulation/forgetting.rs`.

**Cost.** A `rerun` that has nothing to do waits while writes do.

**Attempt to break it.** None yet.
