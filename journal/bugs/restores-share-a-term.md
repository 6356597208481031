# Two restores within a second took the same term

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** A restore into etcd, within a second of one into the embedded store, did not list the backup's newest snapshots. That was seen twice, and not reproduced.
What does repeat is that two restores into empty stores take the same term, which must never be used twice (P20). It is the likely cause.

**Cause.** A restore takes the term after the clock's second, and its first leader the next. For two seconds both were ahead of the clock.

**Fix.** The command ends only when the clock has caught up with them.

**Test.** `a_restore_right_after_another_takes_no_term_that_the_other_or_its_leader_has` in `tests/cluster/backups.rs`.

**Cost.** A restore takes two seconds more.

**Attempt to break it.** None yet.
