# An export deleted files that a Delta table had adopted

**State:** mended, for every table whose log lies in or above the folder.

**How it showed.** A night was exported to `features/day=1`, and `features` was then converted to a Delta table. Exporting that night again removed the files that the log
named, so the table could not be read. An export to a new partition of another Delta table succeeded, though no reader saw it and a vacuum would delete it.

**Cause.** A file counted as Phantom's to remove if Phantom had written it. Logs were looked for only in the destination itself, and a withdrawal ignored even those.

**Fix.** Every change of a folder is made in a turn, so a turn first looks for a log in its folder and in all above it, both as the path is spelled and where its links lead
(`crates/publish/src/logs.rs`). It knows the logs that a load knows, and Arrow's `_metadata`. Commands look once more before they begin, so that they fail before anything is written.

**Test.** `nothing_is_changed_at_or_below_the_root_of_a_table_that_names_its_files` and the test after it, in `crates/publish/src/tests.rs`.

**Cost.** In S3 the first form took seven requests for each folder above. One listing of each now rules out all seven names, unless it has a thousand entries.

**What is left.** A catalogue elsewhere, such as Iceberg's after `add_files` or DuckLake's, leaves no mark near the files that it names. Only never removing a file would spare those.
