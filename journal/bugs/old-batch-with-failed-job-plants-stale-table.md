# An old batch with a failed job filled a later job's empty folder

**State:** mended.

**Found by** an independent test of the clients.

**How it showed.** Monday's `a` and Tuesday's `b` had failed. A download or an export of Monday's batch published its `b` beside Tuesday's `a`.

**Cause.** [A later table refused the batch](refused-old-batch-plants-stale-table.md) only in the folder of a job that had a result.

**Fix.** It does in any job's folder, if the batch has any result. An export with `--replace` looks for one first too, if some of its jobs have yet to end.

**Test.** `a_later_table_refuses_an_earlier_batch_even_where_that_has_no_result` in `tests/cluster/replacing.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
