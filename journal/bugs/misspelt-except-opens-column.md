# A slip in `--except` left the column open

**State:** mended.

**Found by:** an independent test of access and quotas.

**How it showed:** `grant staff --except tax_numbr` succeeded, and the user read `tax_number`.

**Cause:** The names were never compared with any snapshot's columns.

**Fix:** A name that no matching snapshot or load has is refused without `--allow-unknown-columns`. An edge's `src` and `dst` are
always refused.

**Test:** `a_grant_is_refused_if_it_would_not_close_a_column_that_it_names` in `crates/coordinator/src/cluster/tests/grants.rs`.
It was written with the fix, and was not seen to fail without it.

**Cost:** A script that closes columns before the first load needs the flag.

**Attempt to break it.** It was among [the fixes to requests](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
