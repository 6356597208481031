# Machines that were given up fail a load by returning

**State:** mended. **Found by** an independent test of the fixes to requests.

**How it shows.** After `give-up`, a load of other input takes the lost snapshot's name. The machines return during it, and it fails with "snapshot exists", as does the batch that awaits it.

**Cause.** `commit_load` decides afresh whether the load may have the name.

**Fix.** The name is the load's from its acceptance on, also under the next leader, unless it was accepted as a repeat and its input has changed since. A snapshot of other input that is not gone for good at the commit is renamed `NAME-moved-1`. So a node that
comes or goes just before the commit no longer fails the load either.

**Test.** `a_load_that_has_taken_a_lost_snapshots_name_ends_although_that_returns` in `crates/coordinator/src/cluster/tests/away.rs`.

**Cost.** The renamed snapshot takes room until it is removed.

**Attempt to break it.** None yet.
