# A refused old batch filled a later job's empty folder

**State:** mended.

**Found by** an attempt to break the fixes.

**How it showed.** Tuesday's job `b` had failed. A retry of Monday's download failed for `a`, whose table was later, and yet
published Monday's `b` beside it.

**Cause.** Each job's folder was judged alone.

**Fix.** A later table in the folder of any job refuses the whole download, before it writes anything, as
it does an export. A command that was already running when the later batch came [is told of the failure](waiting-submit-fills-emptied-folder.md).

**Test.** `tests/cluster/replacing.rs`, `an_earlier_batch_does_not_fill_the_folder_of_a_later_job_that_has_failed`.

**Cost.** One more survey of each folder, for `result --batch` and `submit --key`.

**Attempt to break it.** An independent test of the clients found [old-batch-with-failed-job-plants-stale-table](old-batch-with-failed-job-plants-stale-table.md).
