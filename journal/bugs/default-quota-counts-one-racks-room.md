# The default quota counted room that only one rack had

**State:** open. **Found by** reading the code.

**How it showed.** With 20 bytes free in one rack and 1,000 in the other, a user was allowed 510, and so could fill the first.

**Cause.** The room of all disks was divided by the number of copies, though one copy must lie outside any rack.

**What was tried.** The room was bounded by that of all racks but the roomiest. That is undone.

**Test.** `the_default_quota_counts_no_room_that_only_one_rack_has` in `crates/coordinator/src/cluster/tests/sitting_out.rs`, which is expected to fail.

**Cost.** Once the small rack is full, work is confirmed in the other, and `under_replicated` says so. Set `stored_bytes` on such a cluster.

**Attempt to break it.** An independent test found that a full rack then [failed every queued job](full-rack-fails-queued-jobs.md).
