# A user can load a closed column from a load root

**State:** open. **Found by** the check of the promises (P57, P70).

**How it shows.** The operator's input lies in a `--load-root`. A user to whom a column is closed loads the same files, and reads it from her own snapshot.

**Cause.** A root gives its files to every user, and a grant covers only snapshots.

**Why no check can close it.** Before the operator's load begins, nothing tells its files from those that were put there for users, so a user who loads first cannot be refused.
Nor can one who loads a copy of them in the same root. Only keeping the input out of the roots closes it.

**Test.** `tests/sandboxed/test_load_root_opens_closed_columns.py` is expected to fail.
