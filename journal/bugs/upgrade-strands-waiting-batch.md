# A batch of 9fc7536 must be submitted again if it needs a load after the upgrade

**State:** open.

**How it showed.** In the check of the promises (P23, P24, P37). A batch was submitted to its load under 9fc7536, and the load was asked for again after the upgrade. The jobs failed, saying
that another release may have read other rows. `rerun` of such a job, on a snapshot that is loaded again from the same files, is refused in the same words. Nothing is lost, and no answer is wrong.

**Cause.** The batch's record has only the hash of a plan that this release cannot make.

**What was tried.** [Later releases' batches go on](same-input-is-other-after-upgrade.md), and these now fail at once with the true reason. Making the old plan again would take the old readers, kept
beside the new. Going by the snapshot's name would run the jobs on whatever files have it by then.

**Test.** `so_does_one_of_a_release_whose_plans_had_other_fields` in `crates/coordinator/src/cluster/tests/upgrades.rs`, which is expected to fail.

**Cost.** Let loads end before an upgrade, or submit the batch again.
