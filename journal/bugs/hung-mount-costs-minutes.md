# A mount that hangs on nodes holds up loads and exports for minutes

**State:** open.

**How it showed.** In the check of the promises (P28, P39). The operator's sound load took 70 s behind one that hung, and 311 s behind six. While a shared folder hung on one machine of three, an export to it
took 371 s, where the check allows 360. All ended by themselves, and were right.

**Cause.** A load that hangs keeps its place in line and its memory for a minute, which matters if the next does not fit beside it. An export gives a machine up only after five minutes without an answer.

**What was tried.** Such work [no longer waits for good](two-hung-mounts-stall-exports.md), and [a machine that alone hangs is left out](node-cut-from-s3-for-good.md). Shorter limits have not been tried.
They would take a slow mount for one that hangs.

**Test.** `tests/known_issues/test_hung_mount_costs_minutes.py`, which is expected to fail, shows the load's wait. The export's has no test.

**Cost.** Only time.
