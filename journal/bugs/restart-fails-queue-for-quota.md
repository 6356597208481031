# A restart of the machine with most room failed a user's queued jobs

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** One machine with a large disk was away for 3 s. A user's default quota fell below what she stored, and her queued jobs failed.

**Cause.** A node that was down counted as an average one.

**Fix.** It counts as it last said, [also under a new leader](new-leader-fails-queue-for-quota.md).

**Test.** `the_room_for_copies_is_that_of_ordinary_machines_even_while_one_is_down` in `crates/coordinator/src/cluster/tests/sitting_out.rs`.

**Cost.** A dead machine's room counts until it is drained or given up.

**Attempt to break it.** An independent test of the operator's tools found [new-leader-fails-queue-for-quota](new-leader-fails-queue-for-quota.md).
