# One question counts as a good night for a snapshot whose batch never ran

**State:** mended.

**How it showed.** An independent test of the operator's tools found it. A night's batch was refused, and an analyst ran one search on its snapshot. The metrics then
reported a good night for it, so `PhantomNightIsMissing` could not fire.

**Cause.** `good_nights` in `crates/server/src/metrics.rs` takes a snapshot's largest batch for its night, and compares it with no other snapshot's.

**Fix.** A night also needs over a quarter of the jobs of the median first batch on the earlier snapshots whose names differ only in their digits.
The largest earlier batch will not do, since one analyst's sweep would then void all later nights.

**Test.** `one_question_is_no_night_where_earlier_nights_were_large` in `crates/server/src/metrics.rs`.

**Cost.** A night that really shrinks to a quarter raises the alert until half of the kept nights are that small. Questions count again once half of the kept snapshots have had no night. Names such as `monday` and `tuesday` are not compared.

**Attempt to break it.** An independent test found that one large batch voided all later nights, which is mended.
