# Whoever can write in an export root can take another's folder

**State:** open. **Found by** the check of the promises (P57, P70).

**How it shows.** Someone who can write in the folder creates `.owner-NAME` there, and that user may then export into it.

**Cause.** That file is how a folder is given to a user.

**Why no check can close it.** Owners could be kept in the catalogue. But whoever can create that file can as well replace the folder's tables, with no request to the cluster.
Only the storage's permissions stop that. On a disk, only the nodes' account may write in a folder that they have made.

**Test.** `tests/sandboxed/test_export_folder_can_be_taken.py` is expected to fail.
