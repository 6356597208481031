# A full disk and a new leader failed queued jobs

**State:** mended.

**How it showed.** While one disk was full, a change of leader failed the queued jobs of every user who had a result, as over a quota of 0.

**Cause.** The default of `stored_bytes` was extrapolated from whichever nodes had sent a heartbeat, and a new leader took every result that it read from
the catalogue for a new one, and so enforced that default at once.

**Fix.** Results that are read from the catalogue are not new. The room on the disks is unknown until half of the nodes have told of theirs, and more
than one of several.

**Test.** `crates/coordinator/src/cluster/tests/quotas.rs`, `a_new_leader_that_has_heard_only_from_a_full_disk_fails_and_refuses_nothing`, which fails without the fix.
The reproduction says `held`.

**Cost.** While most nodes are down, the default of `stored_bytes` does not apply. A limit that the operator has set does.

**Attempt to break it.** The reproduction was run again and says `held`. Nothing else was tried.
