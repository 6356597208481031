# A copy counted on a spot machine, if one of its nodes lacked the flag

**State:** mended. **Found by** an independent test of copies, racks and drains.

**How it showed.** Two machines had `--spot` on one of their two nodes. A job was `done` with both copies of some parts there.

**Cause.** The flag was read from each process, and not from its machine.

**Fix.** The roster gives all the nodes of a machine one rack and one spot flag, and everything else reads those.

**Test.** `one_nodes_word_makes_its_whole_machine_a_spot_machine` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** Such a machine's copies move to the others.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
