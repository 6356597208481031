# The reshaped columns of several snapshots could fill a disk

**State:** mended. **Found by** reading the code.

**How it showed.** It has not been seen on a cluster. Their scratch files count in no quota, and were meant to take half of a disk's free room at most. Those of four snapshots could take over nine tenths.

**Cause.** Each snapshot's file was held to that bound by itself.

**Fix.** They are held to it together.

**Test.** `the_columns_of_all_snapshots_share_one_half_of_the_disk` in `crates/node/src/reshape/shelf.rs`.

**Cost.** On a disk that is short of room, more columns are kept in memory or made again.

**Attempt to break it.** None yet.
