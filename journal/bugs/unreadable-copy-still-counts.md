# Copies on a read-only disk could not be read, and went on counting

**State:** mended.

**How it showed.** A file system went read-only. `under_replicated` stayed 0, and with one more machine lost a result could not be
fetched.

**Cause.** Packs were opened for writing even to be read, and errors that were not damage were ignored.

**Fix.** Packs are opened to read, so those copies serve. Any failed read, unless the process lacks memory or descriptors, makes
the copy stop counting. The simulation then showed repair putting copies back, for ever, on a disk that took writes and failed
reads. So a byte of each pack is read back before it is acknowledged. It also showed drafts that a read-only disk could not delete
staying until a restart. They are now tried again.

**Test.** `crates/storage/tests/sick_disks.rs`, `a_read_only_disk_still_delivers_its_copies` and
`a_write_that_a_disk_cut_short_gives_its_space_back_once_the_disk_has_recovered`; `testing/simulation/tests/sick_disks.rs`,
`disks_that_go_read_only_cost_only_time`. All three failed with the fix undone. The reproduction says `held`.

**Cost.** One small read for each pack. A copy that nobody reads is found unreadable only by the scrub, as rot is.

**Attempt to break it.** The reproduction held again, as did 300 new seeds of `--sick`. Revival, compaction and repair were read
for races, and none was found: revival and compaction hold one lock, and revival and a new pack another.
