# While most disks hung, their copies counted

**State:** mended.

**How it showed.** The disks of two nodes of three were frozen. `status` named both, and `under_replicated` stayed 0.

**Cause.** No node is failed for its disk while the disks of most machines stall, since its data would then look lost. But a node was either
failed or counted in full.

**Fix.** Such a node keeps its session and sits out, much as for a cut. It leaves the ring, so nothing is committed on it and no copy is dropped for
one of its own, and neither `under_replicated` nor `stored_on` counts it. Its copies are not missing, so jobs wait. It refuses those who wait for its
disk, or a sound node's repair would hang with it, but tries reads until one hangs too, on a thread that the store's writes cannot take. Repair copies to whatever sound machines are left, even one, and asks
the disks that hang last. A node keeps its log in memory while its disk stalls, because the log may be on that disk.

**Test.** `crates/coordinator/src/cluster/tests/outages.rs` has four, for the counts, repair, commits and drains. `testing/simulation/tests/sick_disks.rs` has
`jobs_wait_and_copies_are_missing_while_all_disks_but_one_hang` and `the_sound_disks_copy_each_others_shards_while_most_disks_hang`. All six failed with the
leader's part of the fix undone. `tests/sandboxed/test_most_disks_hang_and_count.py` is now an ordinary test, with the logs on the frozen disk too,
and downloads a result meanwhile. That failed while writes could take every thread. With three real disks of five frozen, the other two had everything twice within 40 s, and a job was done on them.

**Cost.** When most disks stall past their deadline, passes resume from their checkpoints and loads start again, where they used to wait in place. A node has T + 1 writes under way at most, and not T + 2. An export or
`--top` waits for a shard that is only on such disks until repair has copied it. A line that is logged to a frozen disk in the 4 s before it counts as stalled still silenced
its node, [until later](log-on-frozen-disk-silences-node.md).

**Attempt to break it.** In 400 seeds of the state machine, any disks hung and recovered among cuts, failing writes, drains, restarts and changes of leader. No copy was
dropped unless two others were on disks that answered, no drain of 593 ended on fewer than two copies, and all 5,086 jobs were done once the faults were over. While
a node sits out for its disk, a job that does not fit or whose shard is on no node waits too. That is left so, because the same outage may have silenced the holders.
Two real disks of three were frozen twice for 45 s under 20 jobs and a load, on nodes of one thread. All 23 downloads of an earlier result meanwhile were right, and the work ended after each thaw.
