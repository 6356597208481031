# A result from before its algorithm gained a column could not be read

**State:** mended, and never released. **Found by** reading, before `cycles` gained `origin` in the same way.

**How it showed.** After an upgrade, a stored result of `leiden` could not be downloaded or exported. `--top 1 --with risk` printed the risk under the name `label`.

**Cause.** A result's columns were named by parsing its job with the running build, which had learnt of `label`. No fixture had a result of `leiden`.

**Fix.** A new column goes last, and each reader takes as many of the names as the stored part has columns. A count in the job's record would have let admission refuse a job that uses the
missing column, but the records that matter have none. Such a job fails when it runs, and alone.

**Test.** `tests/cluster/upgrades.rs`, `results_that_lack_a_later_column_are_read_and_used_without_it`, on a folder that the last release wrote.

**Cost.** None.
