# After a restore, `drain` released the only holders

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** Two nodes were drained when a backup was taken, joined again, and were down at its restore. `drain --wait` said that they could be switched off, with 25 parts missing (P19, P22).

The cause, the fix, the test and the cost are those of [restore-brings-drained-nodes-back](restore-brings-drained-nodes-back.md).

**Attempt to break it.** None yet.
