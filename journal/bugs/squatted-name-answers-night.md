# A user could have the night answered from their own graph

**State:** mended.

**How it showed.** A user loaded a small graph under tomorrow's name. The operator's load was refused in the background, and the
batch ran on the user's graph with exit status 0.

**Cause.** All users share the names of snapshots, and a batch said only the name.

**Fix.** A batch runs on a snapshot, or awaits a load, only if the operator or its own submitter loaded it, or if it names the
user who did with `--loaded-by`. The check is made where the batch is accepted, so it holds for the API and for Python too.

**Test.** `a_batch_runs_on_another_users_snapshot_only_if_it_names_that_user` in
`crates/coordinator/src/cluster/tests/identity.rs`, and `test_another_users_snapshot_is_used_only_on_purpose` in
`python/tests/test_client.py`, which fails on 9fc7536. The reproduction says `held`.

**Cost.** A script that submits to another user's snapshot needs the flag. A user who took a name could still
[make the operator's load fail](squatted-name-fails-load.md).

**Attempt to break it.** A user took the name while the operator's `submit --await-load` was already waiting. That was refused, as
were a job that gave that user as its `user`, a third user's batch, an empty `--loaded-by`, and a `rerun` after the name had
passed to the user. The user's own batch, one with `--loaded-by`, and one on the operator's snapshot ran.
