# Machines' own copies of an input file could differ unnoticed

**State:** mended.

**How it showed.** A machine accepted its own copy of a file, which had the planned length and the same first and last 16 KiB, and
another row in between. Its splits came from that copy, and the snapshot mixed the two.

**Cause.** No machine read more than its own splits, and files on different machines have no identity in common.

**Fix.** Before anything is read, each node tries to prove that it has the planned file itself: the same inode and time of change,
under one kernel or on a file system whose server numbers the inodes. A file of which any node cannot prove that is hashed whole
by every node that reads any of it, and by one witness for all files, and the load fails unless the digests agree
(`crates/ingest/src/copies.rs`). The witness is a node that has the planned files, if there is one. Every read is held to the
stamp under which the file was hashed. A copy must also have the footer or the first line that the plan was made from, so the
snapshot is a right reading of the witness's copies even if only the coordinator has the planned ones.

**Test.** `tests/cluster/input.rs`, `a_machines_own_copies_are_read_only_if_they_are_the_same_throughout`, in which a node has its
own copies in a mount namespace. With faf19f1 the stale copy was read. The proof on a shared file system is tested with pretended stamps in `stamp.rs`; NFS was not tried.

**Cost.** One host, S3 and shared file systems hash only footers and first lines, and a load has two more barriers. With copies, or
a mount that makes up inodes such as s3fs, each node first reads all of every file of which it has a split, and the witness reads
all of the input. With 276 MB of text in the page cache and two nodes, the median of three loads went from 6.6 s to 6.7 s; from a
cold disk it is one more reading of those files. A stamp has two new fields.

**Attempt to break it.** One node of three had its own copy of a file, which was the same, or differed in every split. In 81 loads, most of them with a node
killed or paused or the leader killed, no snapshot had rows of both copies. A load of equal copies that was suspended was right too. A stale copy
is not always reported: the [second reading](long-field-of-rows-fails-load.md) is by one node, and succeeds if that has the planned file.
