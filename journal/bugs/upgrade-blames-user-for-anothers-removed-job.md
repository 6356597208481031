# A job that was removed before the upgrade counts against every user of its batch

**State:** open. **Found by** an independent test of the fixes to requests.

**How it shows.** Another user's job of a shared batch was removed under 2c3c7b0a. A user's `result --batch` then writes all her tables and exits with 1, and so does `rerun --batch`.

**Cause.** That build did not record whose job it removed. Since [a batch remembers its removed jobs](batch-download-keeps-stale-table.md), one of unknown owner counts as everybody's, or a stale table could pass.

**The fix to try.** None is known, since the owner is not stored anywhere. Fetch such a batch's jobs by name.

**Test.** None. It needs a fixture of 2c3c7b0a with such a batch.
