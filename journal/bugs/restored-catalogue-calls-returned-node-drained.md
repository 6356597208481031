# After a restore, `drain` released a node that had returned since the backup

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** A node was drained before a backup, and brought back after it. With that backup restored into an empty store and the node down, `drain --wait` succeeded, though the node had the last copies (P22, P19).

**Cause.** A repeated drain believed the record, however old.

**Fix.** It refuses a node that left before the restore, until that has called with its drained folder, or `--abandon-term` is given.

**Test.** `a_node_that_was_drained_before_a_restore_is_released_only_once_it_has_called` in `crates/coordinator/src/cluster/tests/restores.rs`.

**Cost.** It is refused after a restore over a readable store too. `status` still lists the node as drained.

**Attempt to break it.** None yet.
