# The ids of removed snapshots counted against no quota

**State:** mended.

**How it showed.** A user who loaded a snapshot, ran an empty job and removed the snapshot, again and again, filled the disks while `quota list` showed 0.

**Cause.** A removed snapshot keeps its ids for as long as it has results, and `stored_bytes` counted only the listed snapshots.

**Fix.** It counts against its owner until it is gone: at 8 bytes a vertex, or in full if its ids are strings, whose size the catalogue does not have.

**Test.** `crates/coordinator/src/cluster/tests/quotas.rs`, `the_ids_of_a_removed_snapshot_count_for_as_long_as_a_result_keeps_them`, which fails without the fix.
The reproduction says `held`.

**Cost.** The owner is charged even if it is another user's result that keeps the ids, and string ids are overcharged.

**Attempt to break it.** Not yet made.
