# A load failed for want of a machine that was about to return

**State:** mended.

**Found by:** an independent test of the known bugs.

**How it showed:** A load that needs all four machines failed when one restarted for 2 s, and so did one that was given while half
of the cluster booted.

**Cause:** A load's lack of memory was final unless the ring had already grown.

**Fix:** Such a load waits while nodes are expected, and is tried again when the ring grows or that time is over.

**Test:** `a_load_that_does_not_fit_without_a_machine_waits_a_while_for_it` in `crates/coordinator/src/cluster/tests/away.rs`. It
was written with the fix, and was not seen to fail without it.

**Cost:** Just after the loss of a machine, a load that cannot fit fails up to 64 s and one attempt later.

**Attempt to break it.** None yet.
