# `give-folder` could make an export root look like a lake's table

**State:** mended. **Found by** an independent test of access (P105, P121).

**How it showed.** After `give-folder ROOT/_versions ann` every export into the root was refused, and the next `give-folder` repeated its request without end.

**Cause.** It lacked the check of names that [exports have](refused-export-closes-the-root.md), and took every error but one kind for passing.

**Fix.** It makes that same check. Only an outage or a busy mount is passing.

**Test.** The test of folders' owners in `tests/api/access.rs`.

**Cost.** None.
