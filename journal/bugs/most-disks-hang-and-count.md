# While most disks hang, their copies count

**State:** open.

**How it showed.** The disks of two nodes of three were frozen. `status` named both, and `under_replicated` stayed 0.

**Cause.** No node is failed for its disk while the disks of most machines stall. They then probably share a cause, and jobs wait
for them. If the nodes were failed, those jobs would fail for data that is not lost.

**What was tried.** Nothing was changed. The count comes from the objects that repair has yet to settle, and also decides when a
drain may end. To count the copies on a node that is kept needs a state between up and failed, for which there was no time.

**Test.** `tests/known_issues/test_most_disks_hang_and_count.py`, which is expected to fail.
