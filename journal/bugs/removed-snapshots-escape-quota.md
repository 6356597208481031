# The ids of removed snapshots counted against no quota

**State:** mended.

**How it showed.** A user who loaded a snapshot, ran an empty job and removed the snapshot, again and again, filled the disks while `quota list` showed 0.

**Cause.** A removed snapshot keeps its ids for as long as it has results, and `stored_bytes` counted only the listed snapshots.

**Fix.** A user's removed snapshot counts against each user who has a result on it: at 8 bytes a vertex, or in full if its ids are strings, whose size the catalogue does not have.

**Test.** `crates/coordinator/src/cluster/tests/quotas.rs`, `the_ids_of_a_removed_snapshot_count_for_as_long_as_a_result_keeps_them`, which fails without the fix.
The reproduction says `held`.

**Cost.** String ids are overcharged. A user's count can rise when another removes a snapshot on which she has a result.

**Attempt to break it.** The first fix charged the owner. So one job of another user kept a removed snapshot on the owner's quota, and the owner could not free it.
Now those pay who can. `another_users_result_does_not_keep_a_removed_snapshot_on_its_owners_quota` failed before that.
