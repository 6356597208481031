# A `submit --out` that was stopped early left last night's tables

**State:** mended, but for `SIGKILL` before the command has said that its batch is queued.

**Found by** an independent test of the clients.

**How it showed.** It was stopped just after it had said that its batch was queued. Most of 200 earlier tables were still under
the jobs' names.

**Cause.** It said so before it set them aside, and a signal ended it in the middle of that.

**Fix.** It holds `SIGTERM`, `SIGINT` and `SIGHUP` while it sets tables aside, and says that the batch is queued afterwards. A
`SIGKILL` in between cannot be covered: the batch is accepted by another process, and a refused one must move nothing. The folder is then as
it would be had the command been killed before it began.

**Test.** `tests/cluster/replacing.rs`, `a_command_that_is_stopped_while_it_sets_tables_aside_leaves_none_under_its_name`.

**Cost.** A first signal waits for that step.

**Attempt to break it.** An independent test of the clients found [keyed-submit-stopped-keeps-stale-tables](keyed-submit-stopped-keeps-stale-tables.md).
