# A leader that woke could delete a later export's whole table

**State:** mended.

**How it showed.** Read in the code. A leader proved that it led, and was then free to survey and empty a failed job's folder
however much later.

**Cause.** The proof came before anything that a successor could see or undo.

**Fix.** A leader first makes its turn, and then gives the proof. Whoever publishes there later ends the turn. See
[frozen-leader-guts-table](frozen-leader-guts-table.md).

**Test.** `crates/io/src/tables/publish/tests.rs`, `a_leader_that_is_frozen_once_it_has_proved_itself_changes_nothing`. It fails
if other turns are not ended.

**Cost.** None beyond that fix's.

**Attempt to break it.** Only the order of turn and proof was read again, and the test run. A client had a like fault: a `submit
--out` whose job failed late removed a later run's table. That is [mended](refused-batch-deletes-downloads.md).
