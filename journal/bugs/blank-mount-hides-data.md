# A blank disk that was mounted late hid both copies

**State:** mended.

**How it showed.** Blank file systems were mounted over the folders of three running nodes. After a restart no result could be
fetched.

**Cause.** A node moved only to a disk that had been in its cluster. Under any other mount its copies went on counting, though the
next process would not find them.

**Fix.** A node copies its blobs and numbers to a blank disk as soon as it sees one, and again from time to time
(`src/daemon/late_mount.rs`). It does not move there, since a passing mount would take with it all that was stored on it.
Whichever folder the next process finds has all that was acknowledged.

**Test.** `tests/cluster/disks.rs`, `blank_disks_that_are_mounted_late_are_given_all_that_was_stored_beneath_them`. The case above
lost all five results without the fix, and none with it.

**Cost.** A blank mount is written to, and is busy while that lasts. The node stores nothing new until it is restarted or the
mount has gone.

**Attempt to break it.** Mounts of 0.3 to 4 s, and one that was too small, cost nothing. A blank disk that took another's place
between two looks got its copy late, which is mended. A disk that is read-only, too small or another cluster's cannot take the
copy, and a restart on it is [a stop before the mount](stop-before-mount-hides-data.md).

A second attempt covered the folders of all three nodes with blank disks, took those away, ran a job, and stacked two more blank disks on each folder. A job that
was submitted then waited. After a kill of all nodes it was done, and every result could be fetched.
