# `submit --out` succeeded without the table of a job that had been rerun

**State:** mended.

**How it showed.** In the check of the promises (P43, P44, P62). A job was cancelled and rerun while the rest of its batch ran. The command said that all were done, and that job had no folder.

**Cause.** Each job's folder followed its first ending, and the command's verdict its last.

**Fix.** Once the batch has ended and every folder has been dealt with, the jobs whose state has changed since their first ending are dealt with again.

**Test.** `a_job_that_is_rerun_while_its_batch_is_followed_is_downloaded` in `tests/cluster/downloads.rs`.

**Cost.** Such a job is downloaded only when its batch has ended.

**Attempt to break it.** A review found nothing. Every job has a first ending by the time that the wait returns, since a removed one stays in the list. One that is rerun twice is dealt with by its
last state. One that is removed before its late download fails the command.
