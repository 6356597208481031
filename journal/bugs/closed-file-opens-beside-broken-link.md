# A broken link opens the closed files beside it

**State:** open. **Found by** an independent attempt to break the fixes.

**How it shows.** The operator has loaded `ROOT/*/v.csv` from a load root. One link there leads nowhere, and a user then loads a closed column from the other files (P57, P70).
So she can through a hard link, a bind mount, or a file that the operator read through a lake's table elsewhere.

**Cause.** [The closed paths](load-root-opens-closed-columns.md) are resolved at her load, and one that cannot be listed closes nothing.

**The fix to try.** Record the files that the operator's load has read, which is a new format of the catalogue. Refusing her load instead would let any broken link stop all such users. Neither has been tried.

**Test.** The last test in `tests/sandboxed/test_load_root_opens_closed_columns.py` is expected to fail.
