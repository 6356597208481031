# The cluster can go on without a forgotten write, while the only machine that knows of it is away

**State:** mended, by [voters](../voters.md). What follows is the record from before, whose claim that no mend is possible was wrong: the cluster may wait.

**How it showed.** In the simulation. Of three machines one is down while a batch is acknowledged. The second comes back with an old disk, etcd forgets the
batch, the leader dies, and the third machine is away. The first two go on, and take other batches. When the third returns, the coordinators exit
with `the catalogue has gone back`. Nothing is deleted, but `--abandon-term` then gives up the forgotten batch.

The same stop came with no old disk on a node, for a write of which no client was told: a power cut caught its stamp on one machine, etcd forgot
the write, and that machine stayed away. That is [mended](keepers-name-their-last-write.md).

With more than three machines no old disk is needed, if [two that missed the write](one-machine-attests-old-catalogue.md) are up well before all others.
The coordinators also stop, with nothing deleted, in the cases that [keepers' names](keepers-name-their-last-write.md) and [the record of stamps](old-node-stops-recovery.md) cannot settle.

**Cause.** No process that is up knows of the write.

**What was tried.** For the acknowledged write no mend is possible that keeps the other promises. The two machines are exactly as they would be had no batch
come, and the cluster must work with one machine dead. The two histories cannot be merged afterwards, since both have given out the same ids of jobs.
Waiting for three machines at each write would end it, but stops the cluster whenever one of three is down.

If a keeper that is up has the write, though not its stamp, the leader now takes it from there. Nothing else is left to try.

**Test.** `testing/simulation/tests/simulation/seeds.rs`, `a_forgotten_batch_survives_though_the_only_machine_that_has_it_is_away`, which was expected to fail and now passes.

**Cost.** None.
