# Removing a snapshot after a restore destroyed results that the backup did not list

**State:** mended.

**How it showed.** `restore_then_rm_loses_results`: with an older backup restored, `rm --graph` deleted the snapshot's ids.
The results that a newer backup listed could then never be read.

**Cause.** `release_ids` asked only the tables whether a result needed the ids, and not whether the catalogue may have
forgotten one.

**Fix.** Such ids are no longer listed but stay on the disks, like the unlisted results themselves, until `--abandon-term`.

**Test.** `crates/coordinator/src/cluster/tests/history.rs`,
`removing_a_snapshot_after_a_restore_spares_the_ids_of_results_that_are_not_listed`, in which the ids were deleted without
the fix. The reproduction says `held`.

**Cost.** The ids of a snapshot from before a restore take disk until `--abandon-term`.

**Attempt to break it.** On four machines, an older backup was restored and its snapshot removed. Then one machine was
killed, one was drained, and the disks of the other two were emptied in turn. `under_replicated` came back to 0 each time,
the drain took 9 s, and with the newer backup restored both unlisted results could be downloaded.
