# `drain --wait` took an earlier drain for its own

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** A node had once been drained and brought back. During its second drain the coordinator came back with an old folder, and the command said that the node could be switched off. One more loss destroyed a result (P12, P22).

**Cause.** The command believed `status`, which a leader answers before it has proved its catalogue.

**Fix.** It believes nothing while the leader waits, and repeats its request before it succeeds.

**Test.** `a_drain_has_ended_only_when_the_catalogue_says_that_the_node_was_drained` in `crates/client/tests/client/failures.rs`.

**Cost.** One more write for each drain. The command waits for as long as the leader does.

**Attempt to break it.** None yet.
