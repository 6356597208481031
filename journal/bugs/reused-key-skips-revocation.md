# A reused key hid a revocation

**State:** mended.

**Found by:** an independent test of the operator's tools.

**How it showed:** A grant or revocation whose `Idempotency-Key` had been used for another body got 200, and did nothing.

**Cause:** Their receipts were named without the body. So was that of `give-up`.

**Fix:** The body is part of the receipt's name.

**Test:** `a_key_that_is_reused_for_another_grant_or_revocation_hides_neither` in `tests/api/repeats.rs`. It was written with the
fix, and was not seen to fail without it.

**Cost:** None.

**Attempt to break it.** None yet.
