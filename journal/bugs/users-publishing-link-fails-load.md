# A user's load failed when its link moved

**State:** mended.

**Found by** an independent attempt to break the fixes to input.

**How it showed.** A link to the current version was moved during the load, or led to Iceberg metadata. No release had this.

**Cause.** The [fix for linked partitions](linked-partition-loses-its-column.md) stopped following any of a user's links.

**Fix.** They are followed unless that would lose a partition's name.

**Test.** `crates/tables/tests/tables/links.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
