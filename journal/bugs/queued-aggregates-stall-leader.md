# A queue of aggregates kept the leader parsing

**State:** mended. **Found by** an independent test of sizes.

**How it showed.** With 600 jobs of `aggregate` in the queue, each with 32 values, other users' searches took over 20 s. With longer values all nodes left the leader.

**Cause.** Every question that the scheduler asked of a job's algorithm read its parameters twice, and so parsed all its values.

**Fix.** `Params` keeps what its algorithm has read, and a job's clones share that. Admission reads it first, outside the leader's lock, and every open job stays parsed. The searches took 0.1 s.

**Cost.** The leader keeps an open job's values about three times as text. It keeps no tree of them, which could be fifty times as large, so a node parses a value again when it evaluates it.
`Planned::job` is now an `Arc`.

**Test.** `a_queued_jobs_parameters_are_read_once`, in the coordinator's `cluster/tests/sizes.rs`.
