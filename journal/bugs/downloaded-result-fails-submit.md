# `submit --out` failed over a result that it had downloaded

**State:** mended. **Found by** the audit's `pieces` stage, once, on a host with 381 runnable threads.

**How it showed.** One node was paused and another machine killed. `submit --out` exited with 1: "1 of 2 jobs gave no result … both copies of a part of its output are lost or down; unless one returns, rerun the job". Both tables were whole in their folders.

**Wrong guesses.** The record was gone, and the message suggested a lost copy, a job that was done too early, or a checker that did not allow for two holders being away. The verdict alone rules those out.
The rule objects to an exit status of 1 only if every job is done and every file is there. And the rule on acknowledged output was kept, so the disks did show both holders away.

**Cause.** [A job whose result is lost fails a wait](wait-succeeds-with-lost-results.md), and that was judged from the batch's last listing. With `--out` the listing says nothing of what the user has got.
The converse was wrong too. A download that met such an outage was never tried again, though the command might wait for hours more, and the machines return.

**Fix.** With `--out` the downloads decide. A result that is in its folder counts, with a warning if the cluster's copies were out of reach. One that could not be downloaded for want of a copy is tried again when the batch ends, unless it is still lost. The checker is unchanged.

**Test.** `a_result_that_was_downloaded_counts_though_its_copies_are_down_when_the_batch_ends` and `a_result_whose_copies_return_before_the_batch_ends_is_downloaded_then` in `tests/cluster/downloads.rs`.

**Cost.** None.
