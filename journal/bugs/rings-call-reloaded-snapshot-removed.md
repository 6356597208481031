# The dashboard's rings called a reloaded snapshot removed

**State:** mended.

**Found by** reading the code.

**How it showed.** No ring was drawn once a lost snapshot had been loaded again from the same input.

**Cause.** The snapshot was known by the time at which the job's own was loaded.

**Fix.** It is known by the batch's, which is that of an equal snapshot if one has taken its place.

**Test.** The last in `tests/browser/test_rings.py`. It changes the job's answer as a reload would, and loses no snapshot.

**Cost.** One more request for a ring.

**Attempt to break it.** None yet.
