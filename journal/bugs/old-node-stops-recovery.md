# A node from before a restore stopped the recovery from an etcd that had forgotten the restore

**State:** mended.

**How it showed.** In the simulation. A backup was restored, and a batch was acknowledged. etcd then went back to before the restore as the leader died, and one node came back with
the disk that it had then. The coordinators exited with `the catalogue has gone back`. Nothing was deleted. Going back by 40 leaders did the same.

**Cause.** The old node showed a stamp that etcd's catalogue had and the keepers' had not, since a restore drops stamps and the root names only 32 terms. A client may have been told of that
write, so the successor did not give it up.

**Fix.** No stamp is forgotten. A term that leaves the root gets a record under `stamps/`, and so does each term of the catalogue that a restore replaces (`coordinator/src/tables/root.rs`).
A tail that has etcd's last stamp on record is followed at once. etcd's catalogue is saved as a backup first.

Giving up every stamp of a closed term would have needed no record. But a cluster that went on from the old catalogue while the keepers were away draws stamps in those terms, and
its acknowledged writes would be dropped unasked. Those stamps are on no record, so the coordinators still stop for them. They also stop if the restore was into an empty or
damaged store and the old one then returns with an old node: its writes were acknowledged, and nobody has given them up. Terms that left the root under an earlier build have no record.

**Test.** In `testing/simulation/tests/simulation.rs`, `a_restore_survives_a_store_and_a_node_that_forget_it`, which was the expected failure and now prepares its backup as the command does, and
`every_batch_survives_a_store_and_a_node_that_go_back_by_more_leaders_than_the_root_names`. Both fail without the fix. `a_forgotten_restore_is_not_written_over_what_was_acknowledged_without_it`
has the case that must stop.

**Cost.** A record of about 70 bytes for each leader that drew a stamp, which is never removed. The fixture of the unreleased format was made again, with a restore.

**Attempt to break it.** 30 seeds of the restore, 100 of the many leaders and 200 of the two histories held, and so did the restore on real nodes and real etcd. A second reader found nothing. The scenario of the restore now does what the command does, and is otherwise unchanged.
