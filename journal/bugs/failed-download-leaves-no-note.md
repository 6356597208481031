# An older job fills a folder that a failed download has left empty

**State:** closed, as what the command means.

**Found by** [the work on waiting commands](waiting-submit-fills-emptied-folder.md).

**How it showed.** Tuesday's job fails, and its download empties the folder. Monday's job is then asked for, and its table comes there. Its footer names Monday's job. A batch is refused if any of its folders has a later table.

**Cause.** Only a file could say who emptied the folder. A download leaves one only while an earlier command waits.

**Why it stays.** A lasting note must lie in the folder or beside it. Released programs, and the audit, take every file that a failed download leaves there for a result. The cluster cannot keep it, since it never learns a download's folder.

**Decision.** The user has named Monday's job and that folder, after Tuesday's command had ended, and gets the right table of that job with its name in the footer. `docs/input.md` now says so.
A command that was already waiting is still refused, which is the case in which nobody chose. The expected failure, `a_folder_that_a_failed_download_has_left_empty_takes_no_earlier_table`, has gone.
