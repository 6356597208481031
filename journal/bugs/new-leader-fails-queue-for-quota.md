# A new leader failed a user's queued jobs while the largest disk was away

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** The machine with most room also ran the coordinator. After its restart, 148 of 150 queued jobs failed for the default quota.

**Cause.** The new leader took a node that it had not heard for an average one.

**Fix.** A node's record has its room, rounded up by an eighth. It is renewed, along with some other write, when it is too low or over half too high.

**Test.** `a_new_leader_does_not_take_an_absent_disk_for_an_average_one` in `crates/coordinator/src/cluster/tests/certainty.rs`.

**Cost.** A new field in the catalogue. A machine that stays away may count with up to half more room than it had.

**Attempt to break it.** None yet.
