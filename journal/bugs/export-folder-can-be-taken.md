# Whoever can write in an export root can take another's folder

**State:** mended. **Found by** the check of the promises (P57, P70).

**How it showed.** Someone who could write in the folder created `.owner-NAME` there, and that user could then export into it.

**Cause.** That file is how a folder is given to a user, and anyone's counted.

**Fix.** On a disk it counts only if it belongs to root, to Phantom's account, or to the owner of the folder or of the export root. S3 does not say who made an object, so
there it must hold the cluster's signature of the user, the folder and a date. `phantom give-folder` writes one for the operator.

| option for S3 | |
|---|---|
| Each user writes only in `ROOT/USER/` | It needs no state, but withdraws the promise that a folder belongs to its first exporter (P105), and teams cannot share one |
| Only a folder's sole or oldest mark counts | The operator's folders have none, and writing over a mark makes it the youngest |
| Owners in the catalogue | They would outlive the folders, and go back with a restore |
| A signature of the user and the folder | Whoever once had the folder could put their mark back |
| **The same with a date, which S3's own date for the object may pass by five minutes at most** | A mark that is put back later is void. The date is read from an object written just before, so no machine's clock counts |

**What no check can close.** Whoever can write there can replace the folder's tables, or empty it, with no request to the cluster. Only the storage's permissions stop that.
A user whose mark is removed within five minutes of its making can put it back until those have passed.

**Test.** `no_mark_that_is_planted_in_s3_gives_away_a_folder` in `crates/publish/src/owners.rs`, and the test of a prefix in an export root in `python/tests/test_s3.py`, which failed before.
They replace a test that stood in for S3 by planting a mark on a disk as Phantom's own account. That is how the operator shares a folder there, which `tests/api/access.rs` requires to work.
`tests/sandboxed/test_export_folder_can_be_taken.py` keeps the test of another account.

**Cost.** In S3, each folder that holds tables must be given once more after the upgrade, and after a change of the cluster's secret. An export makes two more requests.
On a disk, a mark that any other account has made must be given anew.

**Attempt to break it.** None yet.
