# A keyed `submit --out` that was stopped left last night's tables

**State:** mended.

**Found by** an independent test of the clients.

**How it showed.** After one `SIGTERM`, a second after the batch was accepted, all 100 earlier tables in S3 were still under their names.

**Cause.** With a key it surveyed the folders again before it [held signals](stopped-submit-keeps-stale-tables.md).

**Fix.** It holds them during that survey too.

**Test.** `test_a_keyed_submit_that_is_stopped_sets_the_earlier_table_aside` in `python/tests/test_s3_late.py`.

**Cost.** A first signal also waits for that survey.

**Attempt to break it.** None yet.
