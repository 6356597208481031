# A coordinator that has been replaced still answers from its old catalogue

**State:** mended, but open for a clone. **Found by** an independent attempt to break the fixes for the catalogue.

**How it shows.** The embedded catalogue's coordinator freezes, and another is started on an empty folder. When the first wakes, a token that was revoked since works there, later jobs do not exist, and its backups lack those writes.

**Cause.** Nothing deposes a leader with an embedded store. It confirms its lead in its own store, and its reads need no voter.

**Fix.** A successor needs more than half of the voters, and nodes go to a blank one only after half a failure timeout and 5 s. So a leader that has not heard half of them for that long draws a stamp, for which every answer waits (`history/touch.rs`). A voter also counts as heard while its machine shows that its process has ended or is paused. Without that, reads would stop whenever most nodes were stopped.

**Test.** `testing/simulation/tests/simulation/forgetting.rs`, `a_coordinator_that_has_been_replaced_lists_nothing`, and `tests/sandboxed/test_replaced_coordinator_still_answers.py`.

**Cost.** With the embedded store, reads wait once most machines have been off or out of reach for 9 s, as they do after any such pause of the leader while most nodes are down. The list that `give-up` shows waits for no write, so that it can end that wait.

**Nodes on other ports.** A coordinator that ran on while its nodes were restarted with another `--join` took them for stopped, and went on answering. The catalogue now records its leader's address, and a successor
calls there. The old leader then draws that stamp, unless half of the voters are still with it, so a mere copy cannot stop the original. The second sandboxed test fails on the build before.
An old leader that reaches the nodes' machines, but that its successor cannot reach, still sees just what it would if the nodes were stopped.

**A clone.** A copy of the folder with the same machine name and path passes for a restart, so half of the voters can vouch for it by their leases while the original has the other half. Counting leases only at the same address was tried and undone:
an independent test showed that a coordinator which restarts at a new address, with one of two machines dead, then serves nothing (P28). The nodes look the same in both cases. The test is expected to fail
(`half_with_a_lease_cannot_vouch_for_a_clone_that_listens_elsewhere` in `cluster/tests/restores.rs`).

**Attempt to break it.** An independent test tried paused, blank, old and moved coordinators, and found nothing.
