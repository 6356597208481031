# A restore forgot which nodes had been drained, or had returned

**State:** mended. **Found by** an independent test of the core.

**How it showed.** Nodes that were drained after a backup joined again once it was restored, took copies, and were switched off with them. Nodes that had returned since the backup were called drained while they held the only copies (P12, P22).

**Cause.** A restore took the voters from the store that it replaced, but the nodes' records from the backup.

**Fix.** It takes both from the store, unless that is older than the backup. For an empty store, a drained node's folder remembers its name and its stamp at the drain. A catalogue that does not
know of that lets the node in as draining, so that it can hand over its vote, and retires it again under the old stamp. A later folder of the same name can then still join.

**Test.** `crates/coordinator/src/cluster/tests/lost_catalogue.rs`, `a_restore_over_a_store_that_can_be_read_forgets_no_drain`. For an empty store, `restores.rs` beside it, and `tests/sandboxed/test_restore_brings_drained_nodes_back.py`, which fails on the build before.

**Cost.** A node whose disk hangs exits up to a failure timeout later.

**A node that was down throughout** was never told, so at first a restore into an empty store still forgot its drain. Now every node keeps the stamp of the latest drain among its milestones. A catalogue
that learns of a later one than its own drains each folder that has not heard of it. That may strike another node that was down for as long. It loses nothing, and comes back with an empty folder.
`nor_one_that_has_been_down_since_before_its_drain` in `restores.rs` was expected to fail, and now passes.

Refusing to drain a node that is down would have been less code. But that drain is the documented way to retire a dead machine once its copies are rebuilt, which `give-up` does not check. It would also have left
the hole open for a node that dies just as its drain ends.

**Attempt to break it.** None yet.
