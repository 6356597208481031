# Standbys that `up` had added got no nodes

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** After `up --coordinators 3` on a running cluster the leader died, and no node called its successor (P28, P30).

**Cause.** Running nodes kept their old `--join`.

**Fix.** That of [the other ignored settings](up-ignores-changed-settings.md): the number of coordinators is one that nodes have.

**Test.** `tests/cluster/local.rs`, `nodes_call_the_standbys_that_up_adds`.

**Cost.** Adding a standby restarts the cluster.

**Attempt to break it.** None yet.
