# `up` saved a changed setting and did not apply it

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** `up --keep-results 30d --load-root NARROW` succeeded on a running cluster. Results were deleted by the old time, and the old root stayed open (P12, P57, P87).

**Cause.** Only new racks restarted anything.

**Fix.** `up` compares all settings with the stored ones, and stops the coordinators, or every process if nodes have the setting too. It saves the new ones after that.

**Test.** `tests/cluster/local.rs`, `up_restarts_the_processes_whose_settings_it_changes_and_no_others`.

**Cost.** Running jobs resume from their checkpoints. `--threads`, `--memory` and more `--coordinators` now restart the cluster too.

**Attempt to break it.** It was among [the fixes to the catalogue](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
