# A load, or one machine that had missed the same writes, forked an old copy of the embedded catalogue

**State:** mended.

**How it showed.** A reader saw that `load` did not ask whether [the nodes had had their say](leader-without-nodes-forks-catalogue.md). So every request and event that commits was
gone through. Two ways to a fork showed on four real machines with an old copy of the embedded catalogue. In both the coordinator then exited with `the catalogue has gone back`, and each history had something acknowledged.

- Two machines came first with empty disks. A load was acknowledged, and gave them a stamp with which they would have attested the old catalogue to any later leader.
- One machine came first that had been down since the copy was made, as when a machine with a coordinator and a node gets an old disk. A batch was given the id of a job that was done.

Four more showed in the state machine.

- With no node up, the operator's load renamed a user's snapshot.
- With no node up, an export began. Its first step withdraws the tables of jobs that have failed, which may have been run again since.
- With etcd, a leader's own deletion of a record drew a stamp as soon as two empty disks were up.
- One machine that had stored an output, but had missed its commit, was told to delete it as garbage.

**Cause.** The check was made only of requests that write at once: batches, `cancel`, `rerun`, `rm`, `drain`, tokens, quotas and the removal of old results. It asked for a second machine only with etcd.

**Fix.** One question, `doubt_about_catalogue` in `coordinator/src/membership/absences.rs`, is asked with either store. While there is doubt a leader takes no write, draws no stamp, starts nothing that
stores, withdraws no exported table, deletes no garbage and retires no dead node. A load is accepted, and says why it waits.

It still writes its own root and the records of nodes that join, and ends jobs that cannot go on, such as those whose load is not asked for again. None of that draws an id or a stamp, or deletes a snapshot or a result.

**Test.** Six in `crates/coordinator/src/cluster/tests/attestation.rs`, one for each way, which all failed before. On the real machines the load and the batch now wait, until a node shows that the catalogue is old.
The pretended nodes of those tests now name their cluster whenever they show a stamp, as real ones do.

**Cost.** With the embedded catalogue too, a new leader that reaches one machine of three or more takes no write until a second is up. That includes `cancel`, `rm` and the revocation of a token,
and a machine that is gone counts until it has been drained. If only empty disks come, but not on all machines,
a load waits for up to eight failure timeouts, as a batch did already. After that time the cluster goes on, so a machine that knows better and is later still finds a fork: that is [only witness is away](only-witness-is-away.md).

**Attempt to break it.** A second reader ran 25 cases on real processes: `down` and `up` with 1, 2, 3 and 5 nodes and none, one or all wiped, a restart with one node dead, `up` with fewer nodes,
a cluster drained to two machines, machines replaced under new names, restored backups, machines gone for good, and data of `9fc7536`. It found two faults, which are mended.

- The last machine of a cluster of two, whose predecessors had never been drained, held every result, but after a restart its export waited for good. Now only an export that would withdraw a table waits.
- The refusal did not say what to do. It now says to start another machine. A new, empty one ends the wait at once.

`one_machine_of_many_exports_its_results_and_says_what_writes_wait_for` failed before. Otherwise only the cost above showed: writes with one machine of several, and a load that waited
for 24 s on two new machines. A client repeats a refused write for two minutes before it shows the reason.

No further fork or deletion was found by reading. One limit remains. With two machines in all, one that has missed the same writes is still believed, or neither could go on alone.
`result` and `submit --out` act on [what an old catalogue lists](old-catalogue-is-listed.md), and were suspected of withdrawing the download of a job that has been run again since. On real processes, with a catalogue
that still listed the job as cancelled, neither did: a rerun keeps the id and the time of submission by which a job's own table is known. `submit --key … --out` kept a later batch's table too.
`result` did remove another job's table from the folder that it was given, as it does on any catalogue, whether its job is done or has failed.
The old test that now clears its nodes' stamps asks what it did before: its nodes named no cluster, so their stamps were never checked.
