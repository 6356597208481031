# A user can load a closed column from a load root

**State:** mended. **Found by** the check of the promises (P57, P70).

**How it showed.** The operator's input lay in a `--load-root`. A user to whom a column was closed loaded the same files, and read it from her own snapshot.

**Cause.** A root gives its files to every user, and a grant covered only snapshots.

**The first fix, which failed.** Her survey was given the paths from which the operator had loaded a closed column, listed them again, and refused whatever overlapped them.
Attempts to break it found a link outside the root, [a hang](operators-mount-blocks-users-loads.md), [a removed snapshot](removed-snapshot-opens-closed-file.md) and
[a broken link](closed-file-opens-beside-broken-link.md). Nor could it stop her from loading first, or from a copy. The wrong guess was that a file in a root could be kept from anyone.

**Fix.** Whatever lies in a root is public, and nothing pretends otherwise. The operator's survey notes the resolved folders of the files that give columns, and the snapshot keeps them.
A grant that would close such a column in a root is refused, and so is a load whose column a grant would close. Both are checked under the leader's lock, so they cannot cross.
Each grant is judged by itself, so revoking a wider one cannot uncover a pretence. If the root is newer than both, her loads of files are refused before any file is opened.

| other way | why not |
|---|---|
| Refuse every load of the operator's from a root | It stops loads that close nothing, which are the usual ones |
| Resolve the snapshot's paths when the grant is given | Links move, a lake's log changes, and a mount that hangs would hold up a grant that narrows |
| Keep only whether the files were in a root | It says nothing of a root that is added later |
| Keep every file | The record would grow with the table. Over 64 folders are joined instead, unless that takes in a root, and over 1,024 in any case |
| Refuse to start with a root that holds a closed column | One flag would stop the night, and the grant can be changed only while a coordinator runs |
| Refuse every `--except` of a user's | All her files lie in a root, so she could close nothing, even after deleting them |

**A user's own grant** is judged by whether she could load the same paths now, which is the check that admits any load. It is refused until those of the closed column's table are gone, and a load of hers is refused while
a grant of hers would close any of its columns. A mount that hangs holds up only her own grant, and she can still revoke. A grant from an earlier release stays.

**What is left.** A copy, a hard link or a bind mount in a root is a public file like any other. So is a file that a user has moved within the root. A snapshot of an earlier release is judged by the paths that its load spelled,
so a link from outside into a root is missed until it is loaded anew. A grant is accepted if a root that was added later reaches the files only through a link, but her loads are refused then too.

**Test.** `tests/sandboxed/test_load_root_opens_closed_columns.py`.

**Cost.** A new field in the catalogue. The operator's survey makes one more call on each file that gives a column. Her survey no longer lists the operator's folders.

**Attempt to break it.** None yet.
