# A blank disk completed the vote for an old catalogue

**State:** mended. **Found by** an independent check of the promises under faults.

**How it showed.** Of two machines, m1 crashed. m0 went on alone, m2 and m3 were added, and a job was done. Then the power failed, and m0's disk was lost with the embedded store. m1 gave back its old catalogue, and
the leader served it. The job was forgotten, and its id went to another (P12, P14, P18, P20). On a plain cluster of two, the same forgot a batch and revived a token.

**Cause.** A leader was content once all the voters had called, whatever they said, since waiting could bring nothing. But it could: half of the voters may go on alone, and give their votes to machines that the old catalogue has never heard of.

**Fix.** When all have called, the blank ones must still be too few to have gone on alone. That is the arithmetic for absent voters, without the machine that is suspected of an old disk: the blank one is that machine.
Only disks that can be lost together with the store count against it. So an embedded store that has kept its own disk goes on with any number of blank nodes elsewhere.

The simulation then found a cluster that waited for ever though no disk was lost: its first voters had been listed before they had a stamp, and so looked blank. An exception for new catalogues missed those that had
just taken a write. Now no node is ever listed without a stamp, which removes the exception that founding had.

**Rejected.**

- Go on if the survivor's lease was running when the blank node started. The old machine may only be frozen, and would go on alone when it wakes.
- Never let the store's machine go on alone. One dead machine of two would then stop all writes, and its replacement could not be given a vote.

**Test.** The model spared every machine that had had half of the votes, since no rule helps if such a one is old. It now empties those too, and fails on the old rule. `cluster/tests/lost_catalogue.rs` has the plain case.

**Cost.** When the coordinator's machine is one of two and loses its disk, the cluster waits for `accept-loss`. The survivor looks the same whether or not it has missed writes. With etcd the same holds for either machine, but only if every process
has restarted too. The simulation's scenarios that empty a disk now have an operator who answers that one message, and they still demand that nothing is lost.
