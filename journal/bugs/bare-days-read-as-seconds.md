# A number of days is taken for seconds

**State:** mended. **Found by** an independent test of an analyst's work.

**How it shows.** pandas has no type of dates, so a frame's days are timestamps at midnight. `"window": 7` then finds none of 100 rings, and `closed - opened <= 30` none of 30 accounts.
The same frames give the right answers as CSV files, where the columns are dates. `--type day=date` and `<= INTERVAL 30 DAY` are both refused.

**Cause.** `find` in `crates/algorithms/src/timed_cycles/mod.rs` and `apply` in `crates/filter/src/times.rs` take the unit from the column's type alone, and a job cannot name one.

**Fix.** A `window` from 1 to 3,599 fails if all the times are midnights (`columns/windows.rs` in `format`). A comparison of the time between two timestamps with such a whole number fails if all rows of a chunk are whole days apart (`units.rs` in `filter`).
The message says what to write, so no new syntax was needed.

**Test.** `test_a_number_of_days_is_not_taken_for_seconds` in `python/tests/test_known_jobs.py` failed before.

**Cost.** A few rows that are all whole days apart by chance can fail a sound comparison. `30 * 1` is not judged.

**Attempt to break it.** An independent test found that a `window` of 600 failed on a night whose one passing row was at midnight. Multiples of five minutes are now taken for seconds, and `30.0` is judged as `30` is.

**Still open.** Another small `window` can fail on such a night, since only the rows that pass are counted. A difference in an `IN` or a `coalesce` is not judged, and a duration as a job's `time` is measured in its ticks.
`test_a_duration_as_a_time_is_not_measured_in_ticks` is expected to fail.
