# A snapshot's origins were given up while a holder was only away

**State:** mended. **Found by** reading the code.

**How it showed.** One copy of the origins was lost while the other's machine was down. They were deleted, so the next `--like` read every file.

**Cause.** Missing was taken for lost.

**Fix.** They are kept for as long as a possible holder is waited for. Meanwhile they count neither in `under_replicated` nor against a drain.

**Test.** `origins_that_are_lost_are_written_off_but_not_those_that_are_away_with_their_snapshot` in `crates/coordinator/src/cluster/tests/durability.rs`.

**Cost.** What is left of them takes room for up to six hours, or until `give-up`.

**Attempt to break it.** None yet.
