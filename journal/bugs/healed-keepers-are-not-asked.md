# For a minute after every disk had failed, writes were acknowledged though no node had them

**State:** mended.

**How it showed.** In the simulation, on 61 of 1,000 seeds. All nodes' disks were full or hung for a while, and some were well again. A batch or a removal was acknowledged, and the store
then forgot it as its leader lost power. Mostly the coordinators exited with `the catalogue has gone back`. On 6 seeds nobody noticed: the batch was gone, or the removed job was back. The stop
showed on four real nodes and real etcd too, at the first try.

**Cause.** A keeper that had failed was not tried again for 60 s, and with no sound keeper a write waited for none. A witness that had been excused was not waited for until it had
written down a stamp, so the first write after that could be acknowledged before any node had its stamp.

Two more were found by reading. A node wrote all that was in line at once, but told only one session of a failure, so the next session could hear that a write was kept which was not. And the
keepers' furthest progress was ordered by steps, so a new keeper that died midway could hide that another had the last stamp, and queries then waited for the next write.

**Fix.** A write goes without a keeper only if every node has failed since it was committed (`coordinator/src/keepers.rs`). A node that has kept a write is waited for as a witness
(`witnesses.rs`). Each stretch is answered to its own session (`node/src/keeping.rs`). Steps and stamps advance apart.

**Test.** `requests_are_answered_whatever_ails_the_keepers_and_none_is_undone_if_one_node_was_well` in `testing/simulation/tests/simulation.rs`, which failed before, and with only the first mend.
`a_write_goes_without_a_keeper_only_once_every_node_has_failed_since_its_commit` and `a_stream_of_writes_that_no_disk_takes_holds_up_none_of_them_for_ever` in `keepers.rs`,
`a_witness_that_was_excused_is_waited_for_again_once_it_has_kept_a_write`, and `each_session_hears_of_the_failure_of_a_write_that_it_shares_with_another`.
`a_keeper_that_dies_midway_does_not_hide_that_another_has_had_the_stamp`, in `keepers.rs`, fails if progress is ordered by steps.

**Cost.** With etcd only. While no disk takes writes, each write is offered to every node, three at a time and with up to 5 MiB each, before its client is answered.

**Attempt to break it.** 3,000 seeds of that scenario held, and 150 with a catalogue of 18 MB. So did the real nodes. A second reader found nothing, and ran no case of failing disks.
