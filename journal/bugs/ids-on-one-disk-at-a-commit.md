# A job was confirmed with one copy of its ids on a machine that was shown as down

**State:** mended. **Found by** the simulation, with `--groups --replay 82` at 801df0c6.

**How it showed.** A node was cut off from the leader and then killed, so the leader did not see its session end. Another node's probe failed, and `status` showed it as `down`.
2.7 s after the kill a job was `done`, while one shard of its snapshot's ids was only on that node and on one other machine.

**Cause.** It was the product. A silent machine's copies are in doubt once work goes on without it, but only nodes of the ring are bypassed. One that had left the ring for a cut
still counted, until the failure timeout ended its session.

**Fix.** The copies of a node that is cut off are in doubt too. Repair was replacing them already, and a commit now waits for the ids.

**Test.** `ids_do_not_count_on_a_machine_that_is_shown_as_down_because_others_cannot_reach_it` in `crates/coordinator/src/cluster/tests/durability.rs`. The seed passes with the founding wait that it had.

**Cost.** After a cut, the first commit waits until the ids have been copied, as it does after the loss of a machine.

**Attempt to break it.** Fresh seeds of every mode of the simulation. A machine that dies with no sign before a commit still counts: no leader can tell that from a death just after it.
