# A snapshot that was loaded again had no good night

**State:** mended. **Found by** an independent check of clients' requests against the promises.

**How it showed.** After a load was repeated in an outage, `phantom_good_night_age_seconds` had no value for that snapshot, although every result could be read.

**Cause.** A batch's summary named its snapshot by the time of the first load, which no listed snapshot had.

**Fix.** It names the snapshot that has taken that one's place.

**Test.** `a_batch_counts_as_a_night_of_the_snapshot_that_has_taken_the_place_of_its_own` in `crates/coordinator/src/cluster/tests/reloads.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
