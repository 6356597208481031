# One placeholder among integer dates hides rings

**State:** mended. **Found by** an independent test of an analyst's work.

**How it shows.** Days are integers such as 20260228, and an unsettled payment has 99991231. A `window` of 7 finds none of the rings that cross the end of February, since 20260228 and 20260301 are 73 apart.
Without that row the job is refused. A 0 or a -1 does the same, and so do months such as 202612.

**Cause.** `has_spelled_dates` in `crates/engine/src/edge_values/spelled_dates.rs` gives up at the first value that is no date from 1900 to 2199.

**Fix.** One census decides for `cycles`, `rows` and the reference: the times are dates if most of those counted are, and placeholders count as neither. It knows months, hours, minutes and milliseconds too, which a second independent test missed in 202602282359.

**Test.** `test_a_placeholder_does_not_hide_that_integers_spell_dates` in `python/tests/test_known_jobs.py` failed before.
