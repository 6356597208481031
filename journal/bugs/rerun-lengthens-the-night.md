# The dashboard counts the time before a rerun as waiting

**State:** open. **Found by** an independent test of the dashboard.

**How it shows.** One job of a night is rerun three minutes later. The job then "waited 3 min", and the night "took 3 min".

**Cause.** Both are counted from the batch's submission. No record says when a job was rerun.

**The fix to try.** Record that time in the job, and keep the night's first end in its batch.

**Test.** `tests/browser/test_reruns.py` is expected to fail.
