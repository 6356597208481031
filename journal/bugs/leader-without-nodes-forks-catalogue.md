# A leader that had heard no node took writes on a catalogue that had gone back

**State:** mended.

**How it showed.** In the check of the promises (P14, P15, P20). After a power cut etcd had forgotten two jobs, and the nodes booted 40 s after the coordinators, with all
their data. The leader listed one job of three, and acknowledged a batch under an id that was taken. When the nodes came, every leader exited with `the catalogue has gone back`, and
only `--abandon-term`, which deletes the two results, went on. The same happened if one node with an empty disk booted first, and an old copy of the embedded catalogue gave out an id twice.
A batch that was acknowledged while all nodes were down was lost without a word when etcd forgot it.

**Cause.** A leader answered once the nodes had had their time, whether or not any had come. Only they can show that a catalogue is old, or give back a write.

**Fix.** A leader takes no write until a node with a stamp has joined it (`coordinator/src/cluster/attestation.rs`). With etcd it answers nothing but `status` until then, and acknowledges
no write while no node is up. It gives an empty disk no stamp meanwhile, with which that would mislead the next leader. So that a cluster whose disks are all gone can go on, it is also
enough that every node has joined, or that two machines have and the rest have had eight failure timeouts.

**Test.** In `testing/simulation/tests/simulation.rs`, `a_forgotten_batch_survives_clients_that_come_before_the_nodes` and `no_batch_is_acknowledged_that_only_the_store_has`, which both fail
without the fix. `a_new_leader_takes_no_write_until_a_node_that_knew_the_catalogue_is_back` in `crates/coordinator/src/cluster/tests/history.rs` has the embedded catalogue.

**Cost.** While no node is up, commands that write are `unavailable`, and with etcd and a new leader so are those that read. They wait two minutes for a node. `/metrics` then has only the nodes' gauges.
A machine that missed the forgotten writes, and boots first, can still mislead a leader: that is [only witness is away](only-witness-is-away.md).

**Attempt to break it.** [One machine that had missed the writes was still enough](one-machine-attests-old-catalogue.md). Twelve real clusters, with etcd and without, came back with all or most disks
emptied, with one survivor, with no node for 30 s, before their first load, or from a restore. Each took writes again, but for a lone survivor with an empty disk, which waits for a second machine as documented.
A reader found that [a load on the embedded catalogue did not wait](load-forks-old-catalogue.md) for a node with a stamp.
