# Whoever can write in an export root can take another's folder

**State:** mended for other accounts on a disk, and open in S3. **Found by** the check of the promises (P57, P70).

**How it showed.** Someone who could write in the folder created `.owner-NAME` there, and that user could then export into it.

**Cause.** That file is how a folder is given to a user, and anyone's counted.

**Fix.** On a disk it counts only if it belongs to root, to Phantom's account, or to the owner of the folder or of the export root.

**What no check can close.** S3 does not say who made an object. Owners could be kept in the catalogue, but whoever can write there, or has one of those accounts, can as well replace
the folder's tables with no request to the cluster. Only the storage's permissions stop that.

**Test.** `tests/sandboxed/test_export_folder_can_be_taken.py`. Its second test is expected to fail.

**Cost.** A mark that any other account has made must be given to one of those with `chown`.

**Attempt to break it.** None yet.
