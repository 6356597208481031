# After many machines had been replaced, a new leader never failed a job

**State:** mended. **Found by** an independent test of copies and membership.

**How it showed.** Machines were replaced one at a time under new names, until the old ones were the majority, and the coordinator restarted. A job whose snapshot was lost or did not fit then stayed queued for ever (P36, P50, P54).

**Cause.** A leader that had heard under half of the roster took the rest to be booting, with no limit in time.

**Fix.** A node's record says when the cluster has taken over its vote and its copies, and no later leader expects it to boot. Earlier releases recorded no such thing, and nothing can be taken over while something is lost. So a leader that can write also waits no longer than `--wait-for-machines`.
To count only the voters was rejected: a cluster that is shut down slowly keeps few, and still needs the others' copies.

**Test.** `machines_that_have_been_replaced_keep_no_job_of_a_later_leader_waiting` in `crates/coordinator/src/cluster/tests/absences.rs`.

**Cost.** One field, and one small write for each such node. Until it is given up it still counts as a possible holder of what is missing, and each new leader still waits a failure timeout for it.
