# A restored catalogue trusted voters that had since lost their votes

**State:** mended. **Found by** a review of the known limits.

**How it showed.** After a backup, machines went down one by one, and a token was revoked on the last. The backup was restored into an empty store while only the others were up. They vouched for it, and the token worked (P58, P83).

**Cause.** The backup's voters stand for those of its time. A majority of them has the first write that it lacks, but need not have any later one.

**Fix.** Each change of the voters makes a new *roll*, which counts the nodes, and which they remember beside their stamps. A restored catalogue with users' tokens that is shown a later roll than its own waits for that many nodes (`history/census.rs`).
To revoke every token instead would have been simpler, but would have done so after any node's restart.

**Test.** `a_restore_honours_no_token_that_was_revoked_after_its_voters_had_left` in `crates/coordinator/src/cluster/tests/restores.rs`, and the next test there for when it waits.

**Cost.** Such a restore needs `accept-loss` if a machine is dead, and the operator then takes the risk. Changes of voters under earlier builds left no roll.

**Attempt to break it.** An independent test found that nodes which had been given up since the backup made up the count. They now stay on the roll (`nodes_that_were_given_up_since_the_backup_stand_in_for_none_that_a_restore_awaits`). One that was drained while it was down, and never told, could stand in for another too. A node now counts only if it knows of the latest drain that any has shown (`nor_does_one_that_was_drained_while_it_was_down`), so one that merely missed that drain costs an `accept-loss`.
Later tests found three more gaps, which are mended: [nodes that the backup had given up](returned-node-is-not-awaited-by-census.md), [emptied nodes](emptied-drained-nodes-fill-the-census.md) and [grants without tokens](restore-revives-grant-without-token.md).
