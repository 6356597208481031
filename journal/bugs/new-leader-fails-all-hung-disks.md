# A new leader turns away all the nodes whose disks hang

**State:** mended. **Found by** an independent check of clients' records.

**How it shows.** While most disks take no writes, results can still be downloaded. After a restart of the leader they cannot, until the disks recover.

**Cause.** `Membership::objection_to` refuses any node whose disk hangs, without the exception that `note_disk_state` makes when most do. Such a node's greeting also lists nothing.

**Fix.** The node lists its index, which is in memory. One rule says whether it may stay and whether it may join: whether the disks of most machines that are up
or calling stall (`membership/hung.rs`). It joins as one that sits out, and only once the others have had their time to find the leader.

**Test.** `a_new_leader_lets_in_nodes_whose_disks_hang_only_while_most_do` in `crates/coordinator/src/cluster/tests/outages.rs`, and
`tests/sandboxed/test_new_leader_fails_all_hung_disks.py`.

**Cost.** None.

**Attempt to break it.** None yet.
