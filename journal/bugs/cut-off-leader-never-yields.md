# A leader that is cut off from its nodes keeps the lead

**State:** open.

**How it showed.** At 9fc7536: the leader lost its links to two of four machines, which still reached each other and both standbys. It did
not give way. It called the snapshot lost and, after 64 s, failed every job on it, which also deleted their checkpoints.

**Cause.** Suspected, from reading the code. Leading depends on etcd alone (`crates/catalogue/src/campaign.rs`), and the scheduler concludes
a loss from this leader's view (`crates/coordinator/src/scheduler/layouts.rs`).

**What was tried.** No fix has been tried yet.

**Test.** `tests/known_issues/test_cut_off_leader_never_yields.py`, which is marked as expected to fail.
