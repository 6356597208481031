# An export that was refused one folder left a failed job's earlier table in another

**State:** mended.

**How it showed.** Found while reading. One job's folder held a user's Parquet file, and another job of the export had failed. The
earlier night's table stayed under that job's name.

**Cause.** Stale tables were removed only when all the others had been staged.

**Fix.** They are removed first.

**Test.** `tests/cluster/exports.rs`, `a_failed_jobs_earlier_table_goes_even_if_the_export_is_refused_another_folder`. With
9fc7536 the table was still there.

**Cost.** None known.

**Attempt to break it.** Only its test was run again, after the later changes to publishing. It passes.
