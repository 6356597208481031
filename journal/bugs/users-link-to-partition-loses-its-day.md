# A link to a partition lost its day

**State:** mended.

**Found by** an independent attempt to break the fixes to input.

**How it showed.** `t/current`, which led to `day=2`, gave a NULL day. The release did so only for the operator.

**Cause.** The [fix for linked partitions](linked-partition-loses-its-column.md) stopped following any of a user's links.

**Fix.** A link to a partition is followed for everyone.

**Test.** `crates/tables/tests/tables/links.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
