# A restore forgot which nodes had been drained, or had returned

**State:** mended, but open for a node that was down throughout. **Found by** an independent test of the core.

**How it showed.** Nodes that were drained after a backup joined again once it was restored, took copies, and were switched off with them. Nodes that had returned since the backup were called drained while they held the only copies (P12, P22).

**Cause.** A restore took the voters from the store that it replaced, but the nodes' records from the backup.

**Fix.** It takes both from the store, unless that is older than the backup. For an empty store, a drained node's folder remembers its name and its stamp at the drain. A catalogue that does not
know of that lets the node in as draining, so that it can hand over its vote, and retires it again under the old stamp. A later folder of the same name can then still join.

**Test.** `crates/coordinator/src/cluster/tests/lost_catalogue.rs`, `a_restore_over_a_store_that_can_be_read_forgets_no_drain`. For an empty store, `restores.rs` beside it, and `tests/sandboxed/test_restore_brings_drained_nodes_back.py`, which fails on the build before.

**Cost.** A node whose disk hangs exits up to a failure timeout later. One that was drained while it was down, and has not called since, was never told. A restore into an empty store still forgets that drain, of which only the lost store knew. `nor_one_that_has_been_down_since_before_its_drain` in `restores.rs` is expected to fail.

**Attempt to break it.** None yet.
