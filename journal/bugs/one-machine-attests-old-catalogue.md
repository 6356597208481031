# A machine that had missed a forgotten write let a new leader go on without it

**State:** mended.

**How it showed.** In the simulation, on every seed. One machine was down while a batch was acknowledged. In a power cut etcd forgot the batch. The nodes booted 40 s after the coordinators, that machine 4 s before
the rest, and a waiting client's batch was accepted. When the others came, the coordinators exited with `the catalogue has gone back`, and each history had an acknowledged batch. No disk was old or empty.

**Cause.** [A leader waits for a node](leader-without-nodes-forks-catalogue.md) that shows a stamp, but any stamp would do, and its wait for the other nodes had long run out.

**Fix.** With etcd and three machines or more, a leader takes no write until it has heard two, or one with `--single-copy` (`coordinator/src/cluster/attestation.rs`). With three machines one of any two has every acknowledged write. With more, the same
fork now needs two machines that both missed the write and are up well before all others. Only waiting for all machines but one would end that, and a cluster that had lost two would then never take a write again.

**Test.** `a_forgotten_batch_survives_a_late_boot_that_begins_with_the_node_which_missed_it` in `testing/simulation/tests/simulation.rs`, which failed before.

**Cost.** A new leader that reaches one machine of three or more takes no batch, removal or drain until a second is up. It still answers reads, which may then lack what etcd has forgotten.

**Attempt to break it.** 200 seeds held. A reader found that the last machine of a cluster with a single copy could never write again, which is mended.
The [embedded catalogue had the same bug](load-forks-old-catalogue.md).
