# `up` could not start an earlier build's cluster on a full disk

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** After an upgrade, `up` failed for lack of room, though only a running cluster can remove results.

**Cause.** It rewrote `cluster.json` whenever the bytes differed.

**Fix.** A failed write is ignored if the stored file means the same plan.

**Test.** `tests/sandboxed/test_up_cannot_upgrade_on_full_disk.py`.

**Cost.** The file keeps its old format until a start finds room.

**Attempt to break it.** None yet.
