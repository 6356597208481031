# Emptied nodes stood in for the witnesses of a revocation

**State:** mended. **Found by** an independent attempt to break the fixes for the catalogue.

**How it showed.** Two nodes were drained after a backup, and started with empty folders after its restore. They made up the count, and a revoked token worked again (P58, P83).

**Cause.** [The census](restore-trusts-former-voters.md) counted a blank node that had the name of one of the backup's voters, although its drain had taken it off the roll.

**Fix.** No blank node counts.

**Test.** `a_node_that_has_been_drained_and_emptied_since_stands_in_for_none` in `crates/coordinator/src/cluster/tests/restores.rs`.

**Cost.** Such a restore needs `accept-loss` if a node has lost its disk too.

**Attempt to break it.** It found that they [counted when they called again](emptied-nodes-count-after-reconnect.md), which is mended.
