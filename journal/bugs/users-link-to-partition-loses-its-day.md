# A link to a partition lost its day

**State:** mended.

**Found by** an independent attempt to break the fixes to input.

**How it showed.** `t/current`, which led to `day=2`, gave a NULL day. The release did so only for the operator.

**Cause.** The [fix for linked partitions](linked-partition-loses-its-column.md) stopped following any of a user's links.

**Fix.** A link to a partition is followed for everyone.

**Test.** `crates/tables/tests/tables/links.rs`, and `a_link_is_followed_unless_it_names_a_partition` in
`crates/delegate/src/roots.rs`.

**Cost.** None.
