# A duration is compared in whichever unit its writer used

**State:** open. **Found by** an independent test of an analyst's work.

**How it shows.** A frame has `age = today - opened`. `age < INTERVAL 30 DAY` is refused, with advice to give seconds. `age < 30 * 86400` then keeps no account, where pandas keeps 29.
The column counts nanoseconds under pandas 2 and microseconds under pandas 3. Periods count from 1970, so `month >= 202602` keeps none either.

**Cause.** `crates/tables/src/parquet/footer.rs` knows the unit, and uses it only to see that files agree. The column is then a plain integer.

**The fix to try.** Keep the unit with the column, compare it with intervals, and refuse a bare number. Until then, load `age.dt.total_seconds()`.

**Test.** `test_a_duration_is_not_compared_in_its_writers_unit` in `python/tests/test_known_input.py` is expected to fail.
