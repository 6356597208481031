# Times with AM and PM cannot be loaded

**State:** mended. **Found by** an independent test of the connectors.

**How it shows.** With `--date-order mdy`, `1/31/2026 9:30:00 PM` is text. With `--type ts=timestamp` too, the load is refused and advises the flag that was given. No flag reads it, or `2026-01-31 09:30:00 PM`.

**Cause.** `plain_date` in `crates/tables/src/text/notation.rs` and `parse_completed` in `crates/format/src/columns/time.rs` take `PM` for a zone.

**Fix.** A time that does not parse is tried again on a clock of 24 hours, so other times cost no more.

**Test.** `test_times_on_a_clock_of_twelve_hours_load` in `python/tests/test_known_input.py` failed before.
