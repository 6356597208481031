# A grant seemed to close a column of a user's snapshot, or of an interrupted load

**State:** mended. **Found by** an independent test of access (P154, P70, P57).

**How it showed.**

- The night was loaded under a service account's token, so its files lay in a load root. The operator's `grant --except wage` was accepted, and the grantee loaded the same files and read `wage`.
- The same grant was accepted while the operator's load from a root was interrupted. The grantee read the column before the load was resumed and refused.
- When that load was refused, the refusal went into the error of another user's job that had awaited it. It named the grantee, the column and the root.

**Cause.** [The earlier fix](load-root-opens-closed-columns.md) had one check for the operator and another for users, and each looked only at its giver's snapshots and running loads.
An interrupted load's record had nothing to check. A job's user was told any error of the kind `Conflict`, which had once meant only a cancellation.

**Fix.** One function holds a grant against one input, which is any snapshot, load or interrupted load that the grant gives rights to. A load's record keeps its columns' names and places for that.
Another user's job is told of a cancellation, and of nothing else. A user whose load meets the operator's grant is not told whose that is.

| other way | why not |
|---|---|
| Go on leaving users' snapshots out, so that no user can stop the operator's grant | The grant then promises what it cannot keep. The refusal names the snapshot, and the operator can remove that, or revoke |
| Accept the user's load, and refuse the grantee's loads | One user could then stop another's work |
| Refuse every `--except` while any load is interrupted | It needs no new field, but would hold up a grant that narrows for minutes |

**Test.** `cluster/tests/load_roots.rs` in the coordinator tries each loader, giver and stage of a load. `tests/sandboxed/test_load_root_opens_closed_columns.py` has the operator's grant on real processes.
Its test of what goes ahead used to assert this very grant on a user's snapshot, and now does so for a snapshot without the column.

**Attempt to break it.** No leak was found. But a glob, or an emptied folder, counted as there for as long as its folder was, so its column could never be closed. Such a path is now listed, and is gone if that finds no file.

**Cost.** A new field in the catalogue. A user cannot load a column under a name for which the operator closes that column to someone else, so a grant of `*` with `--except` reserves those columns' names.
A grant that an earlier build accepted stays, so the changelog says to give it again.
