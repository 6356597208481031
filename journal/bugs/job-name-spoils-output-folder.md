# A job named `_temporary` or `_delta_log` spoiled its whole output folder

**State:** mended.

**How it showed.** The job was accepted and written. Every later `export` and `submit --out` to that folder then failed, for all jobs:
"this folder is a table".

**Cause.** Other programs mark their tables with folders of those names, and Phantom writes into no such table.

**Fix.** One list of those names serves both to know a table and to refuse a job's name. A job of such a name that an earlier release
took gets no folder in an export.

**Test.** `a_name_that_would_make_its_parent_folder_another_programs_table_is_refused` in `crates/format/src/jobs/batch.rs`, and
`a_kept_job_whose_name_is_no_longer_taken_gets_no_folder` in `crates/coordinator/src/export_plan.rs`. Both failed before.

**Cost.** Four names are no longer taken. A kept job that has one needs `result --out` or `export --join`. A folder that is spoiled
already stays so until the job's folder is moved, as the message names it.

**Attempt to break it.** Jobs named `_Temporary`, `_SUCCESS`, `_metadata` and `_delta_log` with a space after it were written to one folder, and later
jobs were still written beside them. Nothing was found.
