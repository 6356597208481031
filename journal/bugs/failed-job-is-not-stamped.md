# A job's failure is undone by the loss of the coordinator's disk

**State:** mended. **Found by** an independent check of clients' records.

**How it showed.** A job that did not fit was reported as failed. The coordinator's disk was lost, the nodes gave the catalogue back, and the job was queued again.

**Cause.** Answers and commands each drew their own stamp, and a failure that the scheduler decided drew none. Keepers get writes only with a stamp.

**Fix.** Every write that ends a job or a load draws one (`Cluster::stamp_if_due`).

**Test.** `the_nodes_remember_a_failure_that_the_scheduler_has_decided` in `crates/coordinator/src/cluster/tests/backfill.rs`.

**Cost.** Such a failure is shown only once most voters have written its stamp down.

**Attempt to break it.** None yet.
