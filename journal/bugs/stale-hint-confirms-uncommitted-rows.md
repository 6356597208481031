# An old version hint confirmed an uncommitted Iceberg write

**State:** mended.

**Found by** an independent test of open leads.

**How it showed.** A table with the hint `3` was registered in a catalogue, which counts from 0. The writer of `00003-…` died, and
its rows were loaded with no warning.

**Cause.** A hint matched any file of that number, and of two pointers the later won.

**Fix.** A hint matches a number only as the name spells it, and counts only where there is no catalogue. Pointers that disagree
confirm nothing, and numbers no longer rule a file out.

**Test.** `python/tests/test_iceberg_commits.py`, `test_the_hint_of_a_table_that_a_catalogue_took_over_confirms_nothing`.

**Cost.** A folder is refused while an old copy of its catalogue lies near it.

**Attempt to break it.** It was among [the fixes to input](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
