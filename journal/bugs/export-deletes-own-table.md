# The export of a job that had since failed deleted that job's own table

**State:** mended.

**How it showed.** In the check of the promises (P12, P46). A job was exported and removed, and so was its snapshot. A restored backup queued it again, and it failed. Repeating the export
removed the last copy of its result.

**Cause.** For a job without a result, the export took any table in its folder for that of an earlier night. Downloads already told them apart.

**Fix.** Exports and `submit --out` share one rule, `Origin::is_superseded_by`. It spares the job's own table and that of a later run.

**Test.** `the_export_of_a_job_that_has_since_failed_spares_its_own_table` in `crates/io/src/tables/publish/tests.rs`.

**Cost.** None.

**Attempt to break it.** A review found nothing. Another night's table is still removed (`a_later_night_replaces_an_earlier_one_and_a_failed_job_leaves_no_table`). By the rule, so is one of an
earlier cluster whose ids were higher, and one whose footer has no time.
