# A job that began during its load was done in one rack

**State:** mended. **Found by** an independent test that followed earlier leads.

**How it showed.** The second rack came up during a load. A job that had begun on that load was `done` in the first rack alone, long after the snapshot had been spread.

**Cause.** A pass on a load's preview stores where the load does, and was never given other routes.

**Fix.** The load is no longer [confirmed in one rack](load-returns-with-both-copies-in-one-rack.md), so the job starts again on the completed snapshot. Every commit of a pass also checks its replicas.

**Test.** `a_load_and_its_early_job_are_confirmed_in_a_rack_that_has_come_up_meanwhile` in `crates/coordinator/src/cluster/tests/durability.rs`. The first reproduction counted on repair taking a while after the load, and now asks for its job before that is submitted. It was run with a wait for the job added.

**Cost.** What such a job had computed during the load is computed again.

**Attempt to break it.** It was among [the fixes to copies](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
