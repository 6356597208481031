# Some failures in Python were no `PhantomError`

**State:** mended.

**Found by** giving each method arguments of the wrong kind.

**How it showed.** A wait that ran out, a job's name that its batch lacks, and a string in place of a dict raised built-in errors.

**Cause.** Nothing converted them.

**Fix.** The first two raise classes that are also `TimeoutError` and `KeyError`. The others raise `InvalidInput`. An unknown keyword stays a `TypeError`.

**Test.** `test_every_failure_is_a_phantom_error` in `python/tests/test_extremes.py`.

**Cost.** None.

**Attempt to break it.** None yet.
