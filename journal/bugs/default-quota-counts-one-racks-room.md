# The default quota counted room that only one rack had

**State:** mended. **Found by** reading the code.

**How it showed.** With 20 bytes free in one rack and 1,000 in the other, a user was allowed 510, and so could fill the first.

**Cause.** The room of all disks was divided by the number of copies, though one copy must lie outside any rack.

**Fix.** The room is at most that of all racks but the roomiest. A machine with no label is a rack.

**Test.** `the_default_quota_counts_no_room_that_only_one_rack_has` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** Where one rack or machine has over half of the room, users are refused sooner.

**Attempt to break it.** None yet.
