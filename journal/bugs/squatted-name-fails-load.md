# A user who took a snapshot's name first made the operator's load fail

**State:** mended.

**How it showed.** After [the mend of the wrong answer](squatted-name-answers-night.md), a user who loaded a small graph under
tomorrow's name still had the operator's load and batch refused, until the operator removed that snapshot.

**Cause.** A name belonged to whoever came first.

**Fix.** The operator's load takes the name once it has been planned. A user's load of that name fails, since nothing of it was
confirmed. A user's snapshot is renamed `NAME-moved-1`. Its jobs, their reruns and a repeat of their batch stay on it. Its owner's
new batches for the old name are refused, since they would run on the operator's graph in silence. `submit --await-load` goes on
waiting while another user has the name.

**Test.** `crates/coordinator/src/cluster/tests/identity.rs`,
`a_user_who_takes_a_name_first_neither_stops_the_operators_load_nor_loses_a_snapshot` and
`a_users_load_gives_its_name_up_to_the_operators_alone`. On a running cluster the night's recipe failed with faf19f1, and now succeeds.

**Cost.** A snapshot's record has a new field, which an earlier build would drop. An operator who picks a user's name by accident is
no longer stopped. With `--await-load`, a batch that lacks `--loaded-by` is refused only when its time is up. One user can still take
a name before another.

**Attempt to break it.** On a running cluster, before and after a restart, the owner and a third user tried results, keys, reruns, new batches and `uses` by
id across the two snapshots, and again once the renamed one was removed. Each stayed on its own graph or was refused. In the state machine, a user who
[loaded the operator's own files](same-files-take-over-jobs.md) just after a change of leader could still fail the night.
