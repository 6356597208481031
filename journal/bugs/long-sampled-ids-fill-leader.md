# Long sampled ids fill the leader's memory

**State:** open.

**How it showed.** At 9fc7536: on a graph whose ids are URLs, a batch that was charged a fifth of `job_bytes` took 1.7 GiB of the leader.

**Cause.** Suspected, from reading the code. Each job's record lists its sampled sources, and the quota counts 24 bytes for each however
long the id is (`crates/coordinator/src/job_line.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_long_sampled_ids_fill_leader.py`, which is marked as expected to fail.
