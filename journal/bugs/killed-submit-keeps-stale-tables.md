# A `submit --out` that was killed as its batch was accepted left last night's tables

**State:** mended. **Found by** the work on [a stopped one](stopped-submit-keeps-stale-tables.md).

**How it showed.** After `SIGKILL` the batch ran, and the earlier tables were still under its jobs' names.

**Cause.** They were set aside only after the acceptance, since a refused batch must move nothing.

**Fix.** If there are tables to replace, the command first asks whether the batch would be accepted, then sets them aside, and then submits it. `repeat_only` gives that answer, by the
function that admits every batch.

**Test.** `a_command_that_is_killed_as_its_batch_is_accepted_leaves_no_table_under_its_name` in `tests/cluster/replacing.rs`.

**Cost.** Such a batch is sent and checked twice, and starts only when the tables have moved. If it is refused after all, or the command is stopped in between, they stay aside.

**Attempt to break it.** None yet.
