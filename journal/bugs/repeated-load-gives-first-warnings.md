# A repeated load printed the first load's warnings

**State:** mended.

**Found by** an independent test of loads.

**How it showed.** It warned of a `--like` that it was not given.

**Cause.** Its answer was the snapshot's record.

**Fix.** It answers with the warnings of its own plan.

**Test.** `test_a_repeated_load_gives_its_own_warnings` in `python/tests/test_text.py`.

**Cost.** None.

**Attempt to break it.** None yet.
