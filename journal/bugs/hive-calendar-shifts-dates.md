# Hive's old dates are shifted

**State:** mended. **Found by** an independent test of the connectors.

**How it shows.** Hive writes 0001-01-01 for an account that was never closed, in the Julian calendar, and sets `writer.date.proleptic` to false in the footer. It loads as 0000-12-30, so `closed = '0001-01-01'` keeps no account.
The file was made with pyarrow to look like Hive's; Hive itself was not run.

**Cause.** `first_sound_day` in `crates/tables/src/parquet/calendar.rs` knows only [Spark's keys](old-calendar-shifts-times.md).

**Fix.** Hive's key is treated as Spark's are, so such a value is refused with the flag that reads it.

**Test.** `test_an_old_date_of_hives_is_read_in_its_calendar` in `python/tests/test_known_input.py` failed before.
