# `give-up` named no loss for data that was kept for a newer backup or a rerun

**State:** mended. **Found by** reading the code.

**How it showed.** `give-up` counted nothing for the only holders of what a restored catalogue does not list, or of the former result of a job that is being rerun.

**Cause.** It looked only at the present results of the jobs in the catalogue.

**Fix.** It counts former results too. It says when the nodes may have the last copy of something unlisted, in `may_lose_unlisted`.

**Test.** `give_up_warns_of_what_the_catalogue_does_not_list` in `crates/coordinator/src/cluster/tests/certainty.rs`, and `give_up_counts_the_former_result_of_a_job_that_is_being_rerun` in `away.rs` beside it.

**Cost.** After a restore it warns of every node that the leader has never heard.

**Attempt to break it.** None yet.
