# A load was confirmed in one rack while two were up

**State:** mended. **Found by** an independent test of copies, racks and drains.

**How it showed.** The second rack came up just after a load had begun. `load` succeeded with nothing in that rack, and the loss of the first took the snapshot.

**Cause.** A load chooses its replicas when it begins, and its commit did not ask whether they still did.

**Fix.** The commit checks the replicas. If they are too close, the attempt is stopped, and the next one copies what it has stored without reading the input again.

**Test.** `a_load_and_its_early_job_are_confirmed_in_a_rack_that_has_come_up_meanwhile` in `crates/coordinator/src/cluster/tests/durability.rs`. The simulation's `--operator` scenario checks it on the disks.

**Cost.** Such a load returns later, by the time that one copy of the snapshot takes. Its layout is built again, and the jobs that had begun on it start again. Other loads pay nothing.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
