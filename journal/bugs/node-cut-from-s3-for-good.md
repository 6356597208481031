# A machine that stayed cut off from S3 failed loads that the others could do

**State:** mended.

**How it showed.** In the check of the promises (P28). One machine of four could reach the cluster but not S3. A load failed as `invalid` after 129 s. On real processes such a machine
also failed exports to S3. One on which a shared folder was missing or gave errors failed loads at once, and one on which it hung held them up for good.

**Cause.** Every node read its share of the input and wrote its share of an export, in every attempt. An error in reading counted as the input's.

**Fix.** A failure to open or read a file is a fault of its own, which names the node (`io/src/tables/access.rs`). After that, or after a minute with no answer, the leader tries
the load again and deals that machine no splits. It still builds and stores its shards, so they lie where they would have. An export gives the machine's files to the other
holder of each shard. Each load and export keeps its own list of such machines (`coordinator/src/work/cut_off.rs`), so no bucket that a user names costs other work a machine.
If most machines are on the list, the store is at fault, and the work fails or waits as before. A load changes its readers twice at most. `phantom loads` and the leader's log
name the machines. `status` does not, since they are left out of nothing else.

**Test.** `coordinator/src/cluster/tests/cut_off.rs`, `a_node_that_cannot_open_a_file_is_named_and_the_others_can_read_its_share` in `ingest/tests/load/resuming.rs`, and on real
processes `tests/known_issues/test_node_cut_from_s3_for_good.py`, whose three cases failed before.

**Cost.** `WIRE` is 8. While a machine is cut from S3 or its mount hangs, every load from there takes 90 s longer, and every export to a mount that hangs five minutes.
With all three machines cut off, a load of text files failed after 246 s, in one attempt. A load of so few splits that most machines read none may take
three minutes longer to fail when S3 is down. A machine that lacks the shared folder by mistake is no longer shown by a failure.

**What is left.** [The leader](leader-cut-from-input.md) must reach the store itself. A load that has once seen most machines wait for a minute leaves none out afterwards. Machines that
fail at once are found one in each attempt, so three of them can still fail a load or an export.
