# A coordinator that has been replaced still answers from its old catalogue

**State:** open. **Found by** an independent attempt to break the fixes for the catalogue.

**How it shows.** The embedded catalogue's coordinator freezes, and another is started on an empty folder. When the first wakes, a token that was revoked since works there, later jobs do not exist, and its backups lack those writes.

**Cause.** Nothing deposes a leader with an embedded store. It confirms its lead in its own store, and its reads need no voter.

**The fix to try.** Let it answer only `status` once its nodes have left it. Until then, make sure that a replaced coordinator stays stopped.

**Test.** `tests/sandboxed/test_replaced_coordinator_still_answers.py`, which is expected to fail.
