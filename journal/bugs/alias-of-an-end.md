# The alias `other` meant two things in one job

**State:** mended. **Found by** an independent test of the readers and of values.

**How it showed.** With `"uses": {"other": ...}`, `other.core` read the result in `where`, and the snapshot in `values`.

**Cause.** `self` and `other` were allowed as aliases.

**Fix.** `aggregate` and `rows` refuse them.

**Test.** `test_an_alias_cannot_be_the_name_of_an_end` in `python/tests/test_known_jobs.py`.
