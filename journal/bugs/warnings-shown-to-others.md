# Every user was shown every snapshot's warnings

**State:** mended.

**How it showed.** In the attempt to break [the mend of a load's error](load-error-told-to-others.md), `graphs` showed any user the path of
the operator's file, and a line of it that had been read as a comment.

**Cause.** A snapshot's warnings were part of its entry in the list, which all users share.

**Fix.** The list has them only for the snapshot's loader and for the operator.

**Test.** `tests/api/access.rs`, `only_the_loader_and_the_operator_are_shown_a_snapshots_warnings`, which failed before.

**Cost.** Other users see which columns a snapshot has, but not why one is missing or is text.

**Attempt to break it.** With snapshots that faf19f1 had loaded, one user had a job on the operator's and another had none. Neither found another's quoted line in the lists of
snapshots, loads and jobs, in the status, or in the refusal of a load of the same name and file.
