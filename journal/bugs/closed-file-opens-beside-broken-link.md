# A broken link opens the closed files beside it

**State:** mended. **Found by** an independent attempt to break the fixes.

**How it showed.** The operator has loaded `ROOT/*/v.csv` from a load root. One link there leads nowhere, and a user then loads a closed column from the other files (P57, P70).
So she can through a hard link, a bind mount, or a file that the operator read through a lake's table elsewhere.

**Cause.** The paths that were closed to her were resolved at her load, and one that could not be listed closed nothing.

**Fix.** [A column in a load root can no longer be closed](load-root-opens-closed-columns.md), so the grant or the operator's load is refused.

**Test.** `tests/sandboxed/test_load_root_opens_closed_columns.py`.
