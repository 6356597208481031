# A read error at the start made a node forget its cluster

**State:** mended.

**How it showed.** A node was started while every read of its file `values` gave EIO. It replaced the file with an empty one, and
joined.

**Cause.** An unreadable file was treated as a missing one. The file holds the cluster's id and the catalogue's stamp, which keep
another cluster, or an old catalogue, from adopting the disk and deleting its data.

**Fix.** The two slots are read one by one, and the file is never replaced. If neither is of use and one could not be read, the
node tries again every second, and joins only once it knows whose disk it has.

**Test.** `crates/storage/tests/sick_disks.rs`, `numbers_that_could_not_be_read_at_the_start_are_not_replaced`, and
`testing/simulation/tests/sick_disks.rs`, `jobs_wait_while_no_disk_can_be_read`. Both failed with the fix undone.

**Cost.** A node on which both slots are unreadable for good stays away until the file is removed, as its log says.

**Attempt to break it.** With EIO injected into a real node, the file stayed as it was, and the node joined once the errors had
ended.
