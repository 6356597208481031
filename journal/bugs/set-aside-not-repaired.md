# What only a set-aside record or a newer backup referred to was not repaired

**State:** mended.

**How it showed.** `docs/recovery.md` said so, and a test confirmed it: with a snapshot's record unreadable, a drain and a
few disks that were replaced one at a time left nothing of it or its results, while `under_replicated` stayed 0.

**Cause.** Repair knew only the objects that the tables list.

**Fix.** `replication/unlisted.rs` keeps what the nodes hold of the objects that must be kept without being listed, and has
any shard that is on too few machines copied. Such an object counts as one in `under_replicated`, and a drain waits for it.

**Test.** `crates/coordinator/src/cluster/tests/set_aside.rs`,
`what_only_an_unreadable_record_refers_to_outlives_every_disk_that_had_it`, which fails without the fix.

**Cost.** No such copy is ever dropped, so a machine that returns leaves a third until `--abandon-term`. The fullest copy of
a shard counts as whole, so two copies that rot in equally many pieces are joined only once the record can be read again.

**Attempt to break it.** On four machines, an older backup was restored and its snapshot removed. Then one machine was
killed, one was drained, and the disks of the other two were emptied in turn. `under_replicated` came back to 0 each time,
the drain took 9 s, and with the newer backup restored both unlisted results could be downloaded. An unreadable record was
not tried on real machines.
