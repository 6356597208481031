# A sum was confirmed in one rack while two were up

**State:** mended. **Found by** an independent test that followed earlier leads.

**How it showed.** The second rack came up while the pieces of a betweenness job were being added up. The job was `done` in the first rack alone.

**Cause.** Only passes were rerouted when a second rack appeared.

**Fix.** Passes and sums are checked at every change of the ring and again at their commit. A sum whose replicas are too close starts again.

**Test.** `a_sum_is_confirmed_in_a_rack_that_has_come_up_meanwhile` in `crates/coordinator/src/cluster/tests/durability.rs`.

**Cost.** That sum is made twice.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
