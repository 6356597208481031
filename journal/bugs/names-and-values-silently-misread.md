# Five requests were taken for something else

**State:** mended.

**Found by** an independent test that followed earlier leads.

**How it showed.** `--top` of a count named `length` gave the smallest. `sum("other.fee")` read a vertex's column for an edge's. A
NumPy `window` was 10⁹ times too long. `bfs(job)` searched from the job's number. `edges_at().to_pandas()` rounded integers beside
a NULL.

**Cause.** Meanings were taken from names that a user can choose, and Python made a plain number of whatever it could.

**Fix.** Names that a job chose mean nothing to `--top` or `--path-to`. A name that could be an edge's or a vertex's is refused.
Python takes a job only in `uses`, refuses durations, and gives its own tables the types that a result's file gives pandas.

**Test.** `python/tests/test_extremes.py`, `test_a_name_that_the_user_chose_means_nothing` and
`test_an_argument_is_sent_exactly_or_refused`.

**Cost.** None.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
