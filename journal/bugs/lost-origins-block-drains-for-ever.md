# Lost origins kept `under_replicated` above 0 for good

**State:** mended. **Found by** an independent test of copies, racks and drains.

**How it showed.** A bit rotted in a snapshot's origins, and the partner was lost. Nothing was called lost, and `drain` of the dead node was refused for ever.

**Cause.** Origins counted as short of a copy but not as part of the snapshot, and nothing gave them up.

**Fix.** Origins that are lost while the rest of their snapshot is there are struck from its record and deleted.

**Test.** `origins_that_are_lost_are_written_off_but_not_those_that_are_away_with_their_snapshot` in `crates/coordinator/src/cluster/tests/durability.rs`.

**Cost.** A load `--like` that snapshot reads all its edge files, unless [the partner returns in time](origins-written-off-while-away.md).

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
