# A batch fails if both the leader and the `load` command are gone

**State:** open. **Found by** a check of the manual against the promises.

**How it shows.** `load` is stopped, which does not stop the load, and then the coordinator restarts. Five minutes later the waiting batch fails, and `failed-loads` lists nothing (P37). Nothing is lost: run `load` and `rerun`.

**Cause.** The catalogue records a load's fingerprints but not its request, so the next leader goes on only when a client asks again.

**The fix to try.** Store the request, which is a new format of the catalogue, and have a new leader survey its input unasked. That has not been tried.

**Test.** `a_load_outlasts_both_its_leader_and_its_client` in `crates/coordinator/src/cluster/tests/load_records.rs`, which is expected to fail.
