# A new leader refused the retry of a batch that awaited a reload

**State:** mended. **Found by** seeds 1023 and 1032 of the simulation with `--away`.

**How it showed.** A batch was accepted while its lost snapshot was being loaded again, and the leader changed before it had answered. The retry was told to choose a new key, which would have run the jobs twice.

**Cause.** Until the load's client had asked the new leader, a batch that awaited a load was recognised only if no snapshot had that name. The lost one still had it.

**Fix.** The load's record counts as the load does.

**Test.** `a_batch_that_awaits_a_reload_can_be_repeated_to_the_next_leader_before_that_load_is` in `crates/coordinator/src/cluster/tests/reloads.rs`.

**Cost.** None.

**Attempt to break it.** None yet.
