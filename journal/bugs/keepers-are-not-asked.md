# Keepers had a forgotten write, and the cluster stopped all the same

**State:** mended.

**How it showed.** In the simulation, in two ways. The store forgot a batch whose stamp only other nodes than its keepers had written down,
and the keepers were back first. Or it went back more than once, and returned to a state with a write of which no client knew: 10 of
300 seeds. Each time every coordinator exited with `the catalogue has gone back`, and acknowledged batches needed a backup.

**Cause.** A node was asked for its tail only as it called, and only the tail's last state was tried, which for a keeper that had been let in was the
successor's own. A new leader also sent its catalogue's last stamp to the first node that joined, so that an unanswered write looked
acknowledged. And such a write could be given up only if its term had an earlier stamp, and the other history a stamp of a later term.

**Fix.** A leader that finds the catalogue old hangs up on every node, and tries each state at which a tail ends (`catalogue/src/tail.rs`,
`coordinator/src/leader/recall.rs`). It spreads an inherited stamp only once the nodes are back. It may give up stamps that no node shows if a node of the
other history has followed a leader of their term or a later one (`Root::sequel`). That catalogue is saved as a backup first, as before.

**Test.** `testing/simulation/tests/simulation.rs`, `keepers_that_were_let_in_before_the_loss_was_noticed_still_give_the_write_back` and
`every_batch_survives_a_store_that_returns_to_any_state_that_it_has_had`. Both failed before. The second never keeps away a node that alone has the
latest stamp, which is [another bug](only-witness-is-away.md). In `crates/catalogue/tests/tail.rs` a tail with a gap now leads as far as the gap.

**Cost.** None known.

**Attempt to break it.** A successor was first offered a tail from before a restore, or that of another cluster which had gone further. It followed neither, and
recovered from the other keepers (`no_tail_from_before_a_restore_or_of_another_cluster_is_followed`). With tails cut to a few kilobytes the second test failed on a tenth of its seeds,
until [keepers with a gap waited for a base](tail-too-short.md).
