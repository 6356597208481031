# One cut link had a rack's sound copies deleted

**State:** mended. **Found by** an independent check of clients' records.

**How it showed.** One machine could not reach the only machine of the second rack. That one sat out and deleted its copies, and the loss of the first rack took a confirmed result.

**Cause.** That of [the full disk](left-out-rack-loses-its-copies.md). The choice of whom to leave out also knew no racks.

**Fix.** No copy is dropped that widens a shard's spread. The only machine of one of two racks sits out only if several machines are cut from it.

**Test.** `the_last_machine_of_a_rack_sits_out_only_for_several_cuts_and_keeps_its_copies_then` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** If that machine is the one at fault, finding out takes one more round, of about 16 s.

**Attempt to break it.** An independent test of the operator's tools lost none of 899 results through five kinds of cut. It found [a hang](rack-cut-strands-tonights-snapshot.md).
