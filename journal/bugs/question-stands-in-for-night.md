# One question counts as a good night for a snapshot whose batch never ran

**State:** open.

**How it showed.** An independent test of the operator's tools found it. A night's batch was refused, and an analyst ran one search on its snapshot. The metrics then
reported a good night for it, so `PhantomNightIsMissing` could not fire.

**Cause.** `good_nights` in `crates/server/src/metrics.rs` takes a snapshot's largest batch for its night, and compares it with no other snapshot's.

**The fix to try.** Compare a batch with the earlier nights too.

**Test.** `tests/sandboxed/test_question_stands_in_for_night.py` is expected to fail.
