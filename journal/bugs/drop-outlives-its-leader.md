# A drop that waited for the disk could delete a copy that another node relied on

**State:** mended.

**How it showed.** It was only read in the code. Two tests of the store confirmed it.

**Cause.** A node verifies the replicas and then drops its spare copy. The drop was carried out however late, even after its
session had ended. Meanwhile another leader could have a replica dropped on the strength of that copy.

**Fix.** A drop ends with the task that ordered it, and is called off when the copy is read back for another node's drop
(`storage/src/spares.rs`). The second rule needs no knowledge of leaders.

**Test.** `crates/storage/tests/replicas.rs`, `a_drop_that_waits_for_the_disk_ends_with_the_task_that_ordered_it` and
`two_nodes_never_both_drop_a_copy_on_the_strength_of_the_others`. With the fix undone the copy was gone in both.

**Cost.** None known. A drop that was called off is ordered again if the copy is still spare.

**Attempt to break it.** A node whose folder was hidden by a mount still vouched for its copy, so another dropped one that a
restart would have found. It now refuses. `no_copy_is_dropped_on_the_strength_of_one_that_a_mount_hides`, in the same file, failed
without that. No race was found in reading the order of a drop and a read-back.
