# A rerun in a restored backup deleted a result that a newer backup lists

**State:** mended. **Found by** an independent check of clients' requests, from reading the code.

**How it showed.** A backup was taken during a rerun, which was then cancelled, and another after that. When the first was restored the rerun ended, and deleted the former output. Restoring the second then gave a job whose result was lost.

**Cause.** The end of a rerun released the former output as a removal does, although nobody had asked for that. A superseded snapshot likewise went with the last result that the restored catalogue listed.

**Fix.** Both stay if they are from before a restore, like everything else that a newer backup may list.

**Test.** `a_rerun_that_was_pending_in_a_backup_deletes_no_output_that_a_newer_one_lists` in `crates/coordinator/src/cluster/tests/reloads.rs`.

**Cost.** They take room until `--abandon-term` is given. The snapshot also goes when its equal is removed.

**Attempt to break it.** None yet.
