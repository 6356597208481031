# A duration is compared in whichever unit its writer used

**State:** mended. **Found by** an independent test of an analyst's work.

**How it shows.** A frame has `age = today - opened`. `age < INTERVAL 30 DAY` is refused, with advice to give seconds. `age < 30 * 86400` then keeps no account, where pandas keeps 29.
The column counts nanoseconds under pandas 2 and microseconds under pandas 3. Periods count from 1970, so `month >= 202602` keeps none either.

**Cause.** `crates/tables/src/parquet/footer.rs` knows the unit, and uses it only to see that files agree. The column is then a plain integer.

**Fix.** The column keeps its unit. Unless that is seconds, a job may only ask whether it is NULL, or compare it with 0 or with another of that unit. Any other use fails, and names the unit and `--type COLUMN=int`, which allows it.
Converting to seconds at the load was simpler, but programs that follow the earlier manual would then have got other answers in silence.

**Test.** `test_a_duration_is_not_compared_in_its_writers_unit` in `python/tests/test_known_input.py` failed before.

**Cost.** Such programs need that flag. A snapshot that was loaded earlier has no unit, and is not checked.
