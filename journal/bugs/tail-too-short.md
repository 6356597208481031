# etcd could forget more than the nodes' tail held

**State:** mended.

**How it showed.** On three real members, one was down for 5 s while 6 MB of batches ran. Another came back with an old disk, and the leader died. Its
successors exited with `the catalogue has gone back`. Nothing was deleted, but acknowledged results needed a backup. With a longer tail the same
happened after 45 MB of jobs' text, and after one batch of 30 MB on a busy host.

**Cause.** A keeper had only the latest writes, at first 4 to 8 MiB and then 128, and a job's text is written again when it starts and when it ends. Keepers that took
over 2 s for a write were no longer waited for, so it could be acknowledged though none had it. They were also sent nothing until later writes had left the leader's memory.

**Fix.** A keeper holds a *base*, which is the whole catalogue, and drops only writes that are older than that (`storage/src/tail.rs`). It is sent one
when it is appointed, after a gap, and once the writes since outweigh the last by 64 MiB (`coordinator/src/keepers.rs`). A base is a series of steps from the empty
catalogue, so a successor that shares no state with a tail starts from there, and commits what differs (`catalogue/src/tail.rs`). It fetches a tail a part at a time, the latest first
and the base last, and only as far as it must.

A write is cut into steps of 1 MiB, so none is too large, and a keeper answers for each 4 MiB. The leader holds on to what keepers lack, up to 384 MiB. It answers no client
until one has the write, unless no node is up with a disk that takes it. A stamp is drawn for each megabyte and each deletion, since keepers are sent writes with a stamp.

At first no answer waited for a base. With every size cut to a few kilobytes, a tenth of the simulation's seeds then stopped: a lost leader's last writes, which no keeper had, left
a gap before its successor's. So a keeper with a gap counts for no write until it has its base. With those sizes 3,000 seeds of stores that go back then held.
On three real members, so did 40 and 200 MB of batches.

A disk with less than four times the compressed catalogue free takes no base, and reaches back only as far as its writes do. Another keeper is appointed beside it.

**Test.** In `testing/simulation/tests/simulation.rs`, `more_batches_than_a_tail_holds_survive_a_store_that_forgets_them_as_its_leader_is_lost`, which was the expected failure,
`keepers_give_back_what_was_written_before_they_were_appointed`, `no_write_is_acknowledged_before_a_slow_keeper_has_it`,
`keepers_that_are_slow_to_take_the_largest_batch_are_left_with_no_gap` and `many_megabytes_of_batches_survive_a_store_that_forgets_them_as_its_leader_is_lost`.
`crates/catalogue/tests/tail.rs` has the largest batch, and bases and writes with a part missing. `storage/src/tail.rs` has power losses. In the coordinator,
`a_write_that_would_push_others_out_of_the_tail_draws_a_stamp_so_that_keepers_get_it`. That one, the five simulations and the test of the largest batch were each seen to fail without their fix.

An earlier test of power losses in `storage/src/tail.rs` failed at its 17th step, and was itself wrong. The note was synced there, and only the check for a covering mount failed. The test took that
note for lost, and so asked for three notes where two were promised. Its successors ask for every acknowledged note, also while the oldest are dropped.

**Cost.** With etcd only. Each new leader sends the whole catalogue to three nodes, a megabyte at a time, and if its log has over 16 MiB it answers no client before one has all of it. Their disks hold 128 MiB and up to three times the catalogue, compressed,
and removed jobs' text for longer. The leader has the catalogue's names once more, and up to 384 MiB instead of 16 while keepers lag. A recovery holds the tails of up to three nodes in memory.
If every node is paused, or every disk hangs, answers wait until the nodes are evicted or their disks are given up, which takes 30 s or more.

**Attempt to break it.** Three faults left acknowledged writes beyond a successor's reach, and are mended: [a tail that was slow to fetch](long-recall-cut-short.md),
[a base behind many gaps](base-behind-many-gaps.md) and [keepers with no room for a base](keepers-without-room.md). [One needless stop](old-node-stops-recovery.md) is open. None made a successor take an old state for a later one.
In the simulation, with a catalogue of 18 MB, these held and are now tests: three leaders in a row lost midway through a base, a store that was empty for a while, a store that went back to before a restore, and a
failover as a keeper's disk hung. A leader on an empty store makes another cluster, so it neither uses the bases nor replaces them. Nodes' memory and a catalogue near etcd's quota were not tried.
