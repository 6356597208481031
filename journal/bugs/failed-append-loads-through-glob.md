# A failed append to new partitions loaded

**State:** mended.

**Found by** an independent attempt to break the fixes to input.

**How it showed.** A Spark job wrote part of a new partition, failed, and removed its drafts. The table loaded with that part. In S3 any failed append did.

**Cause.** All that is left is a part later than `_SUCCESS`. A dynamic overwrite that succeeds leaves the same names, so a first refusal [refused sound tables](spark-dynamic-overwrite-refused.md).

**Fix.** Such a part is refused, on a disk and in S3, by whatever path it is named (`late_jobs.rs`). A dynamic overwrite is told apart on a disk: it moves each
partition into place, so the folder's inode has changed later than its contents. With Spark 4.0 that was 44 to 56 ms later under both committers, and 0 after a failed append.
Elsewhere the two cannot be told apart, and `--allow-unmarked` settles it.

A failed job leaves no sign at all if it came within 10 s of the marker, if a later job has renewed that, or if `rsync -a` has since set its folder's time.

**Test.** `python/tests/test_unfinished.py`, and `a_late_job_is_doubted_unless_its_partition_was_moved_into_place_whole` in `crates/tables/tests/tables/damage.rs`.

**Cost.** A table in S3 that is overwritten dynamically and has an old `_SUCCESS` needs the flag, or that file removed once. So may a copy that took over 10 s. In S3 a load makes one more request for each job that wrote its table.

**Attempt to break it.** It found two faults, both mended. A copy or a `chmod` made a failed append to an existing partition pass for a move; a folder that has earlier parts is now
never excused so. And a partition that was written by its own path was refused; its own `_SUCCESS` now counts. The test is
`a_late_job_beside_an_early_one_is_excused_by_its_own_marker_and_not_by_a_move`.
