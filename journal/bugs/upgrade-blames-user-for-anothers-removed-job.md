# A job that was removed before the upgrade counts against every user of its batch

**State:** open. **Found by** an independent test of the fixes to requests.

**How it shows.** Another user's job of a shared batch was removed under 2c3c7b0a. A user's `result --batch` then writes all her tables and exits with 1, and so does `rerun --batch`.

**Cause.** That build did not record whose job it removed. Since [a batch remembers its removed jobs](batch-download-keeps-stale-table.md), one of unknown owner counts as everybody's, or a stale table could pass.

**Why no fix is possible.** The owner is stored nowhere, so the catalogue is the same whether the job was hers or another's. To succeed in the one case is to call her incomplete batch whole in the other. Fetch such a batch's jobs by name.

**Test.** `a_job_that_an_earlier_release_removed_counts_only_as_its_owners` in `crates/coordinator/src/cluster/tests/shares.rs`, which is expected to fail.
