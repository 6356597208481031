# Times before 1900 in Spark's old calendar were some minutes off

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** Noon UTC on a day in 1850, written in New York in Spark's legacy mode, loaded as 12:03:58.

**Cause.** That mode also gives such a time its zone's later offset. Only the Julian days before 1582 were refused.

**Fix.** A time before 1900 is refused too, unless the file says that it was written in UTC.

**Test.** `a_time_before_1900_in_sparks_old_calendar_is_refused_outside_utc` in `crates/tables/tests/tables/parquet_types.rs`.

**Cost.** Files of Spark before 3.2 name no zone, so such times in them need `--type`.

**Attempt to break it.** None yet.
