# The dashboard counted the time before a rerun as waiting

**State:** mended.

**Found by** an independent test of the dashboard.

**How it showed.** One job of a night was rerun three minutes later. The job then "waited 3 min", and the night "took 3 min".

**Cause.** Both were counted from the batch's submission. No record said when a job was rerun.

**Fix.** A job records that, and its batch records for how long none of its jobs was open. The dashboard, `batches` and `report` leave that time out.

**Test.** `tests/browser/test_reruns.py`.

**Cost.** One more field in each record. The first rerun of a batch that has ended writes the batch too. Reruns from before the upgrade count as they did.

**Attempt to break it.** None yet.
