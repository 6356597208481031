# Rot in a keeper's tail is never noticed, and voids the writes after it

**State:** open. **Found by** an independent attempt to break the fixes for the catalogue.

**How it shows.** On two machines, a bit flips in the tail of the one without the coordinator. A later job is `done`. When the coordinator's machine is lost, its successor stops, and the job's record is gone.

**Cause.** Nothing scrubs a tail, and reading it ends at the first damaged note, though later ones were appended behind that.

**The fix to try.** Scrub the tail, and have a keeper that finds damage say that it lacks its base, so that it is sent a new one.

**Test.** `tests/sandboxed/test_rotten_tail_is_never_mended.py`, which is expected to fail.
