# A rack with a full disk had its sound copies deleted

**State:** mended. **Found by** an independent test of copies, racks and drains.

**How it showed.** The only machine of the second rack filled up. Within a second it had deleted every copy, with `under_replicated` 0. The loss of the first rack then took everything.

**Cause.** The ring decided both who takes work and whose copies count. Only slow nodes were excepted.

**Fix.** `membership/holders.rs` says whose copies count. Any node that sits out keeps them, and repair drops no copy that widens a shard's spread unless its node is draining. `under_replicated` goes by the racks that are up, and commits by those that can store.

**Test.** `a_rack_that_cannot_store_keeps_its_copies_and_holds_up_no_commit_and_status_says_what_it_lacks` in `crates/coordinator/src/cluster/tests/sitting_out.rs`. The simulation's `--operator` scenario checks it on the disks.

**Cost.** A full disk is no longer emptied, so its node sits out until something is removed or the disk is enlarged. Its shards are read from their other holders meanwhile.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
