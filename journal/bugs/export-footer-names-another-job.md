# An export's footers named another job

**State:** mended.

**Found by** an independent test of an analyst's work.

**How it showed.** Two equal jobs shared an output, and were exported to one folder in turn. The second export wrote nothing, so
its files named the first job, and a `source` that its user may not see.

**Cause.** A table's version was a hash of its outputs and columns only.

**Fix.** It covers the jobs too.

**Test.** `crates/coordinator/src/export_plan.rs`, `jobs_that_share_an_output_do_not_share_the_files_that_name_them`.

**Cost.** An export that an upgrade interrupts stages its files again.

**Attempt to break it.** It was among [the fixes to results](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
