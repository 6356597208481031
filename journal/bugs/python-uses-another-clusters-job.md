# `uses` read whichever job had that number

**State:** mended.

**Found by** an independent test of an analyst's work.

**How it showed.** A notebook passed on a job of a cluster that it had since replaced. The new job read another result.

**Cause.** Only the job's id was sent.

**Fix.** Each job is first looked up in the cluster that the batch goes to, and its time of submission compared.

**Test.** `python/tests/test_extremes.py`, `test_a_job_of_another_cluster_is_not_taken_for_the_one_with_its_number`.

**Cost.** One command for each job that a batch uses.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
