# The files of a removed snapshot are open again

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** The operator's input lies in a load root. Once its snapshot is removed, a user loads the files and reads a column that her grant closes (P57, P70).

**Cause.** The paths that were closed to her were those of the snapshots that were listed.

**Fix.** [A column in a load root can no longer be closed](load-root-opens-closed-columns.md), so the grant or the operator's load is refused.

**Test.** `tests/sandboxed/test_load_root_opens_closed_columns.py`.
