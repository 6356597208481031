# Nodes that booted late cost the jobs that use other results

**State:** mended.

**How it showed.** After a power cut the coordinator was up long before the nodes. A job with `uses` failed with "whose result is lost".

**Cause.** It waited for eight failure timeouts, whether or not any node had been heard. So did a plain job, once two machines of many were
up.

**Fix.** No job fails for want of a copy while too few machines are up to run it, or while the leader has heard under half of the machines
(`Membership::awaits_nodes`).

**Test.** `crates/coordinator/src/cluster/tests/absences.rs`, `no_job_fails_however_late_most_machines_boot`. Without the fix the dependent
job was not running once the nodes were back. The reproduction says `held`.

**Cost.** If most machines are gone for good and the leader has changed since, jobs wait with the reason until they are cancelled or their
snapshot is replaced.

**Attempt to break it.** The rule was read, and the reproduction holds. No other case was run.
