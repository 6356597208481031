# Data stayed lost after read errors had passed

**State:** mended.

**How it showed.** It was seen once: after 22 s of EIO on all nodes, data was "lost" until a restart. The simulation confirmed it.

**Cause.** A blob that met EIO was struck from the index. Its file was kept, but only the next start looked at it.

**Fix.** Withheld blobs and tables are read again every 1 to 20 s, and count again if they can be. One that was deleted or rebuilt
meanwhile is forgotten, and its space returns. A job that lacks a copy [waits for that](read-errors-fail-jobs.md).

**Test.** `testing/simulation/tests/sick_disks.rs`, `disks_that_fail_every_read_for_a_while_cost_only_time`;
`crates/storage/tests/sick_disks.rs`, `a_pack_that_could_not_be_read_at_the_start_counts_once_it_can` and
`a_blob_that_was_deleted_or_replaced_while_unreadable_does_not_return_and_its_space_does`. All three failed with the fix undone.

**Cost.** A bad sector is read again until its blob has been rebuilt on that node or deleted.

**Attempt to break it.** Two more faults of the kind were found and mended: [jobs failed](read-errors-fail-jobs.md) while no copy
could be read, and a node that started meanwhile [forgot its cluster](read-error-replaces-values.md).
