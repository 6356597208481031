# A disk that had died kept its copies, like a full one

**State:** mended before any release had it. **Found by** an independent attempt to break the fixes for copies.

**How it showed.** A disk failed every call. Its copies were not rebuilt until its next scrub, 18 s later, and a job was confirmed with its ids on one sound machine.

**Cause.** [Keeping the copies of a node that sits out](left-out-rack-loses-its-copies.md) took no account of why it does, and a listing comes from memory.

**Fix.** While a node sits out for any fault of its disk but a lack of room, no commit relies on its copies, and they are made elsewhere. One that widens a shard's spread is still kept.

**Test.** `no_commit_relies_on_a_disk_that_has_failed_and_its_copies_are_made_elsewhere` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** A disk that has only gone read-only has its copies moved too, as in the last release.

**Attempt to break it.** An independent test of the operator's tools tried failing, read-only, full and frozen disks, with a drain and another loss, and found nothing.
