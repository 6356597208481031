# `verify --subgraph` refuses a right sampled answer

**State:** open.

**How it showed.** At 9fc7536: `verify` accepted a sampled, filtered betweenness on string ids. With `--subgraph` it named a vertex whose
score differed.

**Cause.** Suspected, from reading the code. The reference ranks only the vertices that it kept, and so samples other sources
(`testing/reference/src/algorithms/betweenness.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_verify_subgraph_refuses_samples.py`, which is marked as expected to fail.
