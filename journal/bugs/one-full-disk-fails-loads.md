# One full disk failed every load that spilled

**State:** mended.

**How it showed.** With one disk of five full, two large loads failed. With that node killed, the same load succeeded.

**Cause.** The failure of a scratch file reached every node as the same error, and each reported that the load does not fit.

**Fix.** A node watches its own scratch files, and reports their failure as a fault of its disk. It is left out, and the load goes
on. The other members report a fault that is not counted.

**Test.** `tests/cluster/disks.rs`, `a_load_that_spills_goes_on_without_a_node_whose_disk_is_full`. With the fix undone it failed
with "a scratch file failed". The reproduction says `held`.

**Cost.** A load too large for every disk now fails after eight attempts and not one, and each leaves a node out for a while.

**Attempt to break it.** A load that was too large for each of three disks failed in 5 s with "cannot store data: the disk is
full". A small load succeeded at once after it, and no node was left out 12 s later.
