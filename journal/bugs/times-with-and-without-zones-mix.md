# Times with and without zones mix in one column

**State:** mended. **Found by** an independent review.

**How it shows.** A column of text has `2026-03-01 10:00:00+09:00` and `2026-03-01 10:00:00`. The second is taken for UTC with no warning, though its writer probably meant local time. The two are stored nine hours apart.

**Cause.** Each value is parsed by itself, and nothing notes that a column has both kinds.

**Fix.** The load is refused if its samples show both kinds, or if a later value is not of the kind that they showed. `--type COLUMN=timestamp` confirms that times without a zone are UTC. A date alone counts as neither.

**Test.** `test_times_with_and_without_zones_do_not_mix` in `python/tests/test_known_input.py` failed before.
