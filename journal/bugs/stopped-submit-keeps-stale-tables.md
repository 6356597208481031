# A `submit --out` that was stopped early left last night's tables

**State:** mended.

**Found by** an independent test of the clients.

**How it showed.** It was stopped just after it had said that its batch was queued. Most of 200 earlier tables were still under
the jobs' names.

**Cause.** It said so before it set them aside, and a signal ended it in the middle of that.

**Fix.** It holds `SIGTERM`, `SIGINT` and `SIGHUP` while it sets tables aside, and says that the batch is queued afterwards.
`SIGKILL` has [its own record](killed-submit-keeps-stale-tables.md).

**Test.** `tests/cluster/replacing.rs`, `a_command_that_is_stopped_while_it_sets_tables_aside_leaves_none_under_its_name`.

**Cost.** A first signal waits for that step.

**Attempt to break it.** An independent test of the clients found [keyed-submit-stopped-keeps-stale-tables](keyed-submit-stopped-keeps-stale-tables.md).
