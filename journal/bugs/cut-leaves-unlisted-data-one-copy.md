# After a restore, a cut let a drain leave kept data with one copy

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** With a restored catalogue, one node was cut off and its partner was drained or replaced. The drain succeeded and `under_replicated` was 0, while half of what only a newer backup listed was on the cut-off node alone (P16, P22).

**Cause.** Repair of unlisted data kept the cut-off copy among those that it had, but did not count it as spread. So no one further node helped, and "nobody can help" was the same answer as "nothing is needed".

**Fix.** An object is settled only if the sound copies of every shard are spread (`replication/unlisted.rs`). Whether a copy can be made now is a separate question.

**Test.** `what_the_catalogue_does_not_list_is_not_left_to_a_node_that_is_cut_off` in `crates/coordinator/src/cluster/tests/folders.rs`.

**Cost.** A long cut leaves a third copy of such data, since none is ever dropped.
