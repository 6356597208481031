# Python's wait returned after a rerun had failed

**State:** mended. **Found by** an independent test of the fixes to requests.

**How it showed.** `batch.rerun().wait()` returned although the rerun had failed and the former result was destroyed. [Keeping the former result](rerun-destroys-result-it-cannot-remake.md) had brought this.

**Cause.** Such a job is `done` again, since its output may return, and only the text of its error said more.

**Fix.** Its status has `rerun_failed`, on which a wait raises `JobFailed`.

**Test.** `python/tests/test_waits.py`, and `a_rerun_whose_input_was_removed_says_so_and_loses_nothing` in the coordinator. Both need the new field, so only the reproduction was seen to fail.

**Cost.** None.

**Attempt to break it.** None yet.
