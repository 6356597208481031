# A full rack failed every user's queued jobs

**State:** mended. **Found by** an independent test of the core.

**How it showed.** With two racks and no quota, the second one's disk was full for 4 s. Most queued jobs failed because "the quota is 0", and with that machine off, batches stayed refused (P8, P28).

**Cause.** [A fix](default-quota-counts-one-racks-room.md) had bounded the default quota by the smaller rack's room.

**Fix.** That fix is undone, since this was worse than its bug.

**Test.** `a_full_rack_fails_no_job_that_the_other_has_room_for` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** That bug was open again, until its bound was kept to new work.

**Attempt to break it.** None yet.
