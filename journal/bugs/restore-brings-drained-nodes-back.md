# A restore forgot which nodes had been drained, or had returned

**State:** mended. **Found by** an independent test of the core.

**How it showed.** Nodes that were drained after a backup joined again once it was restored, took copies, and were switched off with them. Nodes that had returned since the backup were called drained while they held the only copies (P12, P22).

**Cause.** A restore took the voters from the store that it replaced, but the nodes' records from the backup.

**Fix.** It takes both from the store, unless that is older than the backup.

**Test.** `crates/coordinator/src/cluster/tests/lost_catalogue.rs`, `a_restore_over_a_store_that_can_be_read_forgets_no_drain`.

**Cost.** None known. If the store cannot be read, a drain is still forgotten, since the node's folder does not record it.

**Attempt to break it.** None yet.
