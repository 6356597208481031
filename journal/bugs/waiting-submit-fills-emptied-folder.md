# An earlier `submit --out` filled a folder that a later failure had left empty

**State:** mended.

**Found by** the work on [overtaken nights](overtaken-night-replaces-later-table.md).

**How it showed.** Last night's command was still waiting when tonight's job of the same name failed. Its table then passed for tonight's.

**Cause.** A later batch was known only by its table's footer, and a failed job has none.

**Fix.** A command that waits leaves a note beside the folder, and a later download that fails answers there. The earlier one reads that within its turn (`crates/publish/src/awaited.rs`).
An export that fails leaves no answer.

**Test.** `a_command_that_still_waits_does_not_fill_a_folder_that_a_later_failure_has_left_empty` in `crates/publish/src/tests/rule.rs`.

**Cost.** Four more requests to S3 for each job. A command that is killed leaves its notes until the next one succeeds.

**Attempt to break it.** None yet.
