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
stores or exports, deletes no garbage and retires no dead node. A load is accepted, and says why it waits.

It still writes its own root and the records of nodes that join, and ends jobs that cannot go on, such as those whose load is not asked for again. None of that draws an id or a stamp, or deletes a snapshot or a result.

**Test.** The six in `crates/coordinator/src/cluster/tests/attestation.rs`, one for each way, which all failed before. On the real machines the load and the batch now wait, until a node shows that the catalogue is old.
The pretended nodes of those tests now name their cluster whenever they show a stamp, as real ones do.

**Cost.** With the embedded catalogue too, a new leader that reaches one machine of three or more takes no write until a second is up. If only empty disks come, but not on all machines,
a load waits for up to eight failure timeouts, as a batch did already. After that time the cluster goes on, so a machine that knows better and is later still finds a fork: that is [only witness is away](only-witness-is-away.md).

**Attempt to break it.** None yet.
