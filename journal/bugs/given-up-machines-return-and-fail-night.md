# Machines that were given up fail a load by returning

**State:** open. **Found by** an independent test of the fixes to requests.

**How it shows.** After `give-up`, a load of other input takes the lost snapshot's name. The machines return during it, and it fails with "snapshot exists", as does the batch that awaits it.

**Cause.** `commit_load` decides afresh whether the load may have the name.

**The fix to try.** Rename the snapshot that has returned, as when the operator takes a user's name.

**Test.** `a_load_that_has_taken_a_lost_snapshots_name_ends_although_that_returns` in `crates/coordinator/src/cluster/tests/away.rs` is expected to fail.
