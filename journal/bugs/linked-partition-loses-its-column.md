# A user's linked partition lost its column

**State:** mended.

**Found by** an independent test of loads.

**How it showed.** A user named `t/day=2`, which was a link. Its rows had a NULL day, or that of the link's target. The operator's
load was right.

**Cause.** The server replaced a user's paths with the places that they led to.

**Fix.** A path stays as it is spelled if it would lose a partition's name. Each file is still bound to its root when it is
opened.

**Test.** `tests/api/access.rs`, `a_users_partition_keeps_its_column_though_it_is_a_link`.

**Cost.** None.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
