# Commands for a stopped copy of an `up` folder acted on the original

**State:** mended.

**How it showed.** A stopped cluster's folder was copied, and the original was started again. `rm 1` with `PHANTOM_CLUSTER` at the copy
succeeded, and the original's result was gone.

**Cause.** The copy has the original's URL and token, and nothing asked whose processes were listening there.

**Fix.** A command fails as `unavailable` if no process of the folder holds its pid file, in `run` or in its own folder, while something
listens at its URL for two seconds. Only the locks count, so a cluster that is partly down or in another pid namespace is used as before.
So is a folder that has only `cluster.json` and the credentials.

**Test.** `tests/cluster/commands.rs`, `a_command_for_a_stopped_copy_of_a_folder_does_not_reach_the_original`. It removed the snapshot before.

**Cost.** A command looks at one lock.

**Limits.** The check is made once, so a command that is already waiting when the original starts reaches it. A copy of a cluster with
`--etcd` still shares its catalogue with the original.

**Attempt to break it.** A running cluster was refused if its `run` folder had been removed, or if every process had been started by hand
with a `--pid-file` elsewhere. The locks on the processes' stores now count too: `a_folder_names_its_running_cluster_wherever_the_pid_files_are`,
which failed before. Processes without `--pid-file`, a user who cannot read `run`, and a cluster that an earlier build had started were served.
