# Long sampled ids evict nodes without end

**State:** open.

**How it showed.** At 9fc7536: betweenness sampled 10,000 ids of 30,000 bytes. Nodes were taken for failed although none was killed, and the
job started again for ever.

**Cause.** Suspected, from reading the code. The answer lists the sampled ids in one message, which is too large to send and ends the node's
session (`crates/node/src/pass/answers.rs`). It should fail the job instead.

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_long_sampled_ids_evict_nodes.py`, which is marked as expected to fail.
