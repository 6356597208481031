# A cut from the spot machines left too few machines to store

**State:** mended. **Found by** an independent test of copies, racks and drains.

**How it showed.** Four spot machines could not reach three ordinary ones. Two or all three ordinary ones sat out, and no job ran.

**Cause.** The choice of whom to leave out counted spot machines among those that can store.

**Fix.** An end that can be spared goes first, and a machine is taken back if others cover its cuts. Once no ordinary machine is spare, all spot nodes probe those that are left: work alone found the cuts one by one, in 48 s with a failure timeout of 3 s.

**Test.** `a_cut_leaves_out_no_machine_that_storing_needs_and_no_more_than_it_must` and the test after it in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** Those probes.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
