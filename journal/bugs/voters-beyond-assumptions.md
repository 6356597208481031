# Two old disks can hide a write that the store has forgotten

**State:** no fault, but [the assumption of the promises](../../docs/promises.md#what-was-confirmed-stays). **Found by** a review of the known limits.

**How it shows.** A, B and C of five machines confirm a write. After a power cut the store has forgotten it, A and B have old disks, and C is dead. The leader goes on without the write (P14, P18).

**Why no rule helps.** The store and every living disk are then exactly as they would be had the power failed before the write, with C dead. In that case the leader must go on with no operator (P28). It cannot do one thing here and another there.
Having more machines confirm each write only moves the bound: with one away, all the others confirm, and all of those may be old or dead. The same holds for one machine of two that went on alone, and then returns old together with the store.

An empty store that only new machines call is the same case: every disk that is running is as it would be in a new cluster. Only a step that founds a cluster by hand could tell, and every way of
starting one would then need an operator. A mark in the credentials was rejected, since they are mounted read-only and may serve a new cluster.

**What is done.** If C calls while the leader is still new, the write is given back. If it returns later, the log says so, and [what it holds is kept](unacknowledged-write-stops-coordinators.md).

**Test.** `two_old_disks_and_a_dead_machine_look_as_if_nothing_had_been_written` in `cluster/tests/lost_catalogue.rs` shows both the loss and that the two cases are alike.
