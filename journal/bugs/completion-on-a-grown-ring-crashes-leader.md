# Completing a load on a ring that had doubled crashed the leader

**State:** mended. **Found by** the simulation's `--operator` scenario, on its first run.

**How it showed.** A load had stored everything when its attempt was stopped, and the ring had more than doubled since it began. The leader panicked with an index out of bounds.

**Cause.** The next attempt's group was chosen for the shards of a new load, and then given routes for the fewer shards that had been stored.

**Fix.** A member gets routes only for the shards that exist.

**Test.** Seed 4 of `testing/simulation/tests/simulation/copies.rs`, which failed without the fix.

**Cost.** None.

**Attempt to break it.** An independent test of the operator's tools tried growth from two nodes to eight during a load, and found nothing.
