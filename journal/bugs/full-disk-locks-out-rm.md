# A full disk stopped the removals that would have freed it

**State:** mended.

**How it showed.** `full_disk_locks_out_rm`: the nodes took the last byte of a disk that they shared with the coordinator,
and `status`, `rm` and `up` failed for good.

**Cause.** Every write lengthened the journal, and taking the lead wrote it anew.

**Fix.** Each copy has a reserve of 1 MiB that is written in advance, so no other process can take it. On a full disk the
journal is opened in place and appended to within the reserve, and compaction waits. No entry may take over half of what is
left. The coordinator refuses new batches while the reserve is in use, and starts no work once it is low.
`up` needed room too: it now leaves an unchanged `cluster.json` alone, and pid files are written in place.

**Test.** `crates/catalogue/tests/room.rs`, `on_a_full_disk_leaders_take_over_and_remove_whatever_larger_writes_have_tried`,
in which nobody leads again without the
reserve; `embedded.rs`, `on_a_full_disk_a_power_loss_at_any_step_keeps_every_acknowledged_swap`; and
`nothing_starts_on_the_last_of_the_catalogues_reserve_but_removals_go_on` in the coordinator. The reproduction says `held`.
`tests/cluster/disks.rs`, `a_cluster_whose_disk_is_full_starts_and_removes_its_results`, does it on a disk with no byte left.

**Cost.** 2.5 MiB of disk. A batch is refused if it needs more than about a quarter of the coordinator's free disk. A file
system that copies on write does not honour the reserve, and a journal from an earlier build has only what it can take
from the disk.

**Attempt to break it.** Three cases still locked everybody out, and are mended. A journal from 9fc7536 could not be led on
with even 600 KiB free, because the first copy's new reserve took all that there was; the copies now grow a block at a time.
A missing copy was not made again unless there was room for two new ones. And after one failed fsync on a full disk, nothing
could be written until a restart. `crates/catalogue/tests/full_disk.rs` has a test for each, all of which failed before, and
one that cuts the power at each step. On a real file system, `up` and `rm` now work in the first two cases with 64 KiB free.
With no byte free they do not: see [no-reserve-and-no-byte-left](no-reserve-and-no-byte-left.md). By reading, the sweeps of
`--keep-results` would also have used up the reserve, so they write nothing of their own once it is low.
