# A load credited a rotten copy on a spare, and stored the spare's splits again

**State:** mended.

**Found by** an independent test of large rings.

**How it showed.** On 26 machines, one byte of a segment had rotted on the spare, unseen by the scrub. A load `--like` that snapshot succeeded with no copy missing, and the loss of the other holder lost the new snapshot.
On the same ring each such load also stored a few of 100 unchanged vertex files again.

**Cause.** The code took a load's members for all the nodes that store. Only members read their copies of inherited segments back, and a spare is never one. Nor is a node that sits out.
An attempt that only completed an interrupted one read no segment back at all. A split with a replica outside the group was given up, and so was a snapshot that had been stored whole.

**Fix.** `cluster/earlier_copies.rs` in the coordinator gives out every copy that a load inherits, for both kinds of attempt. A member reads its own back, and asks the other holders to read theirs.
It reports one that fails before it reports the load done, so the commit waits for repair. A split's copy on a spare is left to repair too, and spares take part in completing a load.

| rejected | why |
|---|---|
| make every holder a member of the load | The loss of a spare, or a slow node that sits out, would then restart it |
| rely on the holder's own report of damage | That comes by another session, and could arrive after the commit |

**Test.** `a_load_inherits_a_split_that_is_on_a_spare_and_does_not_credit_that_copy_unless_it_reads_back`, in the coordinator.

**Cost.** A spare reads what it holds of the inherited data once a load, as the others do. An attempt that completes a load reads it again. A holder that does not answer delays the end of the load by a timeout.

**Attempt to break it.** An independent test found that a load then stood still for 126 s, where it had taken 3, if a machine had gone silent just before. That machine was asked for eight copies at a time, and each eight cost a timeout.
The leader now names only holders whose copies are sound, and a node does not ask a holder again that has not answered. `a_silent_holder_costs_one_timeout_however_many_copies_it_has` shows the second.

**Holders out of reach.** One that was away when the attempt began, or did not answer, was credited again from its next listing without having read its copy back.
A commit that needs such a copy now has another attempt read everything back first (`a_load_credits_no_inherited_copy_whose_holder_was_away_or_silent_until_that_has_read_it_back`). That costs the load its layout.
If a holder that sits out fails to answer that attempt too, and is sound for all that the leader sees, it is credited: otherwise the load might never end. The scrub finds any rot there.
