# A pack whose rotten table could not be mended still counted

**State:** mended. **Found by** an independent test of the known issues.

**How it showed.** On two machines, the tables of one's packs rotted and its disk went read-only. `under_replicated` stayed 0, though a restart left one copy.

**Cause.** The node reported a fault of its disk, but listed the blobs like any others.

**Fix.** A listing says whether a restart would lose some of it. Such a node's copies can be read, but none counts and it gets no work. They are made elsewhere if there is a machine for them.

**Test.** `copies_that_a_restart_would_lose_do_not_count_but_can_be_read` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** One such table has all of its node's copies made again. On two machines jobs wait until the disk takes writes.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
