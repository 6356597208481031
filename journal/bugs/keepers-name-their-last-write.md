# The cluster went on without a forgotten write that its keepers had, and stopped when the only node with its stamp returned

**State:** mended.

**How it showed.** In the simulation, on 24 of 30 seeds. A power cut caught a batch's stamp on one machine, before its client was answered. etcd forgot the batch, and that machine stayed away while
another batch was taken. When it returned, the coordinators exited with `the catalogue has gone back`, though nothing that was acknowledged was lost.

**Cause.** Only a stamp made a leader ask for tails, and a stamp is sent only once the keepers have its write.

**Fix.** A keeper writes down the last stamp that its tail reaches, and names it as it joins (`node/src/keeping.rs`). If the catalogue lacks that write and the nodes are not yet back, the leader asks for
tails (`coordinator/src/leader/recall.rs`). It follows only one that has all of etcd's stamps. If there is none, it disowns its term and leads again without the write, since no client need have been told of it.

The stop remains if etcd has returned to a history that was given up, with a last stamp that the keepers' lacks: 1 of 2,000 seeds of
`store_wanders` when any node may stay away, against 4 before. Either write may have been acknowledged for all that the nodes which are up can show, so neither is dropped for the other.

**Test.** In `testing/simulation/tests/simulation.rs`, `a_write_that_a_keeper_names_is_taken_back_while_its_only_witness_is_away`, which failed before, and
`a_write_that_a_keeper_names_and_no_tail_has_stops_nobody`, which fails if the leader exits instead.

**Cost.** With etcd only. A keeper syncs once more for each stamp before it answers. An order and the greeting have one more field. If no tail leads to the write, clients wait two failure timeouts longer.

**Attempt to break it.** 300 and 100 seeds of those scenarios held. On two real clusters with etcd, all coordinators and up to all nodes were killed 24 times under a stream of batches. Of 5,511 that were
acknowledged none was lost or doubled, no coordinator exited, and no client waited over 3 s. That etcd forgot nothing.

**While most are away.** A leader that had answered a client exited as soon as such a node returned, if too few voters were up to outvote it. It now leads again and waits for them, as one that had answered nobody did
(`no_coordinator_exits_over_a_forgotten_write_until_it_has_asked_every_voter`). It stops only once all have been asked and still cannot rule out that the write was acknowledged. No leader can choose there: either history may have been confirmed.
