# A machine that stays cut off from S3 fails loads that the others could do

**State:** open.

**How it showed.** In the check of the promises (P28). One machine of four could reach the cluster but not S3. A load failed as `invalid` after 129 s. A text file is tried twice. Nothing is lost, and it succeeds once that machine is stopped.

**Cause.** Every node reads its share of the input, and an error in reading counts as the input's.

**What was tried.** A cut of [up to two minutes](short-s3-outage-fails-load.md) is waited out. The rest was found too late to be tried. The node would have to report an outage as a fault of its own, and the
leader leave it out of the next attempt, unless most nodes report one.

**Test.** `tests/known_issues/test_node_cut_from_s3_for_good.py`, which is expected to fail.

**Cost.** None.
