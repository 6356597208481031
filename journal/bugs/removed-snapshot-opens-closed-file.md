# The files of a removed snapshot are open again

**State:** open. **Found by** an independent test of the operator's tools.

**How it shows.** The operator's input lies in a load root. Once its snapshot is removed, a user loads the files and reads a column that her grant closes (P57, P70).

**Cause.** [The closed paths](load-root-opens-closed-columns.md) are those of the snapshots that are listed.

**Why it is not mended.** The catalogue would have to keep every path that was ever loaded, with its columns, and nothing could reopen a path whose file has been replaced. No such fix was tried.
Keeping the input out of the roots closes it, as the manual says.

**Test.** The second test in `tests/sandboxed/test_load_root_opens_closed_columns.py` is expected to fail.
