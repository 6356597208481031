# A new leader turns away all the nodes whose disks hang

**State:** open. **Found by** an independent check of clients' records.

**How it shows.** While most disks take no writes, results can still be downloaded. After a restart of the leader they cannot, until the disks recover.

**Cause.** `Membership::objection_to` refuses any node whose disk hangs, without the exception that `note_disk_state` makes when most do. Such a node's greeting also lists nothing.

**The fix to try.** Have the node list what its index holds, and let it in as one that sits out while most machines call in that state.

**Test.** `tests/sandboxed/test_new_leader_fails_all_hung_disks.py`, which is expected to fail.
