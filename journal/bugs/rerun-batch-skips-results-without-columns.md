# `rerun --batch` passed over results that lacked only their columns

**State:** mended. **Found by** the work on [such results](returned-result-never-gets-its-columns.md).

**How it showed.** `--with` said to rerun the job, and `rerun --batch` did nothing.

**Cause.** The client chose the jobs, by a rule that was narrower than the leader's.

**Fix.** It offers the leader every job that has ended, and lists those that changed.

**Test.** `a_rerun_of_a_batch_gives_its_results_the_columns_that_they_have_lost` in `tests/cluster/disks.rs`.

**Cost.** Two more requests for each job that is done.

**Attempt to break it.** None yet.
