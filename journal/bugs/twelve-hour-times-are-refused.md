# Times with AM and PM cannot be loaded

**State:** open. **Found by** an independent test of the connectors.

**How it shows.** With `--date-order mdy`, `1/31/2026 9:30:00 PM` is text. With `--type ts=timestamp` too, the load is refused and advises the flag that was given. No flag reads it, or `2026-01-31 09:30:00 PM`.

**Cause.** `plain_date` in `crates/tables/src/text/notation.rs` and `parse_completed` in `crates/format/src/columns/time.rs` take `PM` for a zone.

**The fix to try.** Read `AM` and `PM` before a zone is looked for.

**Test.** `test_times_on_a_clock_of_twelve_hours_load` in `python/tests/test_known_input.py` is expected to fail.
