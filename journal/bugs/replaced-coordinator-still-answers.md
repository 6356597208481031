# A coordinator that has been replaced still answers from its old catalogue

**State:** mended. **Found by** an independent attempt to break the fixes for the catalogue.

**How it shows.** The embedded catalogue's coordinator freezes, and another is started on an empty folder. When the first wakes, a token that was revoked since works there, later jobs do not exist, and its backups lack those writes.

**Cause.** Nothing deposes a leader with an embedded store. It confirms its lead in its own store, and its reads need no voter.

**Fix.** A successor needs more than half of the voters, and nodes go to a blank one only after half a failure timeout and 5 s. So a leader that has not heard half of them for that long draws a stamp, for which every answer waits (`history/touch.rs`). A voter also counts as heard while its machine shows that its process has ended or is paused. Without that, reads would stop whenever most nodes were stopped.

**Test.** `testing/simulation/tests/simulation/forgetting.rs`, `a_coordinator_that_has_been_replaced_lists_nothing`, and `tests/sandboxed/test_replaced_coordinator_still_answers.py`.

**Cost.** With the embedded store, reads wait once most machines have been off or out of reach for 9 s, as they do after any such pause of the leader while most nodes are down. The list that `give-up` shows waits for no write, so that it can end that wait.

**Nodes on other ports.** A coordinator that ran on while its nodes were restarted with another `--join` took them for stopped, and went on answering. The catalogue now records its leader's address, and a successor
calls there. The old leader then draws that stamp, unless half of the voters are still with it, so a mere copy cannot stop the original. The second sandboxed test fails on the build before.
An old leader that reaches the nodes' machines, but that its successor cannot reach, still sees just what it would if the nodes were stopped.

**A clone.** A copy of the folder with the same machine name and path passed for a restart, so half of the voters could vouch for it by their leases while the original had the other half.

| option | outcome |
|---|---|
| Count leases only at the same address | Tried and undone. A coordinator that restarts at a new address, with one of two machines dead, then serves nothing (P28) |
| Count no lease with the embedded store | Safe, and the least code. But the same restart serves nothing at any address |
| **Count them only under the same lock** | Chosen. The catalogue names its leader's pid file by boot, device and inode. Whoever holds that very lock knows that the last holder has ended |

The name is written only once the voters have vouched, or a clone's second start would pass. A leader with another lock draws a stamp before any lease, or the original could be restarted and use the clone's leases.
After a reboot leases count for nothing, which costs little, since they last 16 s. The tests are in `cluster/tests/restores.rs` and `tests/sandboxed/test_replaced_coordinator_still_answers.py`.

**The survivor of two live clones** sometimes stopped with "gone back". Of the four ways in which the nodes and the end can fall to two clones, one did so: the nodes move to the clone, which then ends.
The original had drawn its stamp for lost touch, which no node ever got. The clone's writes do not follow from that stamp, and a leader gives up only the stamps of earlier terms. A restart mended it, so
such a leader now leads again in a new term, as that restart would. Its own state is saved as a backup first. The sandboxed test has all four ways.

**Tokens.** The old leader still called its successor's tokens wrong, which ends a user's command, and it answered `/readyz`. It now calls no token wrong while it is out of touch. `/readyz` fails only once a successor
says that the voters have vouched for it. Failing it whenever touch is lost was rejected: clients then find no leader for `status` and `accept-loss` when most machines are merely off.

**Attempt to break it.** An independent test tried paused, blank, old and moved coordinators, and found nothing.
