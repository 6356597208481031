# The default quota counted room that only one rack had

**State:** mended for loads and new batches. **Found by** reading the code.

**How it showed.** With 20 bytes free in one rack and 1,000 in the other, a user was allowed 510, and so could fill the first.

**Cause.** The room of all disks was divided by the number of copies, though one copy must lie outside any rack.

**First try.** The room was bounded by that of all racks but the roomiest. An independent test found that a full rack then [failed every queued job](full-rack-fails-queued-jobs.md), so it was undone.

**Fix.** That bound holds only for new loads and batches, and is never below a 32nd of the room in all racks. Jobs that have been accepted are still held against all the room.

**Test.** `the_default_quota_counts_no_room_that_only_one_rack_has` and `a_full_rack_fails_no_job_that_the_other_has_room_for` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** While all racks but one are full, a user who stores more than that 32nd can queue nothing new.

**What is left.** One batch can still fill the smaller rack, and so can anyone if it has less than about a 60th of the room. Set `stored_bytes` on such a cluster.
