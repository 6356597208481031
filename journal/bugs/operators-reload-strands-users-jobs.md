# The operator's reload of a user's lost snapshot left her jobs waiting

**State:** mended. **Found by** an independent check of clients' requests against the promises.

**How it showed.** The load succeeded, and the lost snapshot was renamed with its jobs. After she had loaded it under that name, `rerun` found no snapshot.

**Cause.** The operator always took the name from a user. A rerun looked under the name that its batch had given.

**Fix.** A load of the operator's that would make a user's lost snapshot again is made for that user, and the operator can repeat it and submit to it. A job means whichever snapshot has the present name of its own, and a reload keeps the former names.

**Test.** `the_operators_reload_of_a_users_lost_snapshot_runs_her_jobs` in `crates/coordinator/src/cluster/tests/away.rs`.

**Cost.** The user can remove that snapshot, and the operator must remove it to load other input under its name.

**Attempt to break it.** An independent test found that such a load could not be repeated, and that a new leader still renamed the snapshot. Both are mended.
