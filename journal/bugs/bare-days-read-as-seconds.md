# A number of days is taken for seconds

**State:** open. **Found by** an independent test of an analyst's work.

**How it shows.** pandas has no type of dates, so a frame's days are timestamps at midnight. `"window": 7` then finds none of 100 rings, and `closed - opened <= 30` none of 30 accounts.
The same frames give the right answers as CSV files, where the columns are dates. `--type day=date` and `<= INTERVAL 30 DAY` are both refused.

**Cause.** `find` in `crates/algorithms/src/timed_cycles/mod.rs` and `apply` in `crates/filter/src/times.rs` take the unit from the column's type alone, and a job cannot name one.

**The fix to try.** Let a window and a difference of times take an interval. Refuse a bare number that is less than a day if all the times are midnights.

**Test.** `test_a_number_of_days_is_not_taken_for_seconds` in `python/tests/test_known_jobs.py` is expected to fail.
