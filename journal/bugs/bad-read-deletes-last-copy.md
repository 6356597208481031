# One wrong read deleted a blob for good, even its last copy

**State:** mended.

**How it showed.** One machine of three was emptied, and for 2 s every read on another returned a flipped bit, although its files
were sound. Results stayed lost, through a restart too. With a few reads in a hundred wrong on all three, no machine had to be lost.

**Cause.** A failed checksum was taken as proof of damage. The blob was struck from the index, and compaction then removed its bytes.
A start deleted a whole pack on one reading of its table. It also took misread `values` for blank and wrote over them, and
appended to the tail where the first misread note began.

**Fix.** No reading deletes anything.

- A blob or a table that fails its checksum is withheld, as after a [failed read](read-errors-lose-data-until-restart.md). It is
  read again after its file has been dropped from the page cache. A blob's bytes go once it has been written again or deleted by order.
- After five wrong retries, about 30 s, it is taken for rotten. Jobs no longer wait for it, and it is tried every 20 s to 10 min.
- A pack with a rotten table cannot say what it holds. The node lists it, and the leader has it discarded once nothing lacks a copy.
- `values` and the tail may be torn, so they must be written over in the end. What fails its checksum there is believed only if three
  readings from the device agree. A device that gives the same wrong bytes each time still passes for rot in these two files.
  The same goes for a pack's version, where wrong readings kept a node from starting.

The embedded catalogue needed no change. It writes back only entries that have passed their checksums, takes each from either copy,
and refuses to start if an acknowledged one is wrong in both.

**Test.** `crates/storage/tests/wrong_reads.rs`; `no_note_is_written_over_or_passed_over_because_it_was_read_wrong` in `tail.rs`;
the coordinator's `a_pack_with_a_rotten_table_is_discarded_only_once_nothing_lacks_a_copy`. In `crates/storage/tests/versions.rs`, a
test that expected the start to delete a damaged pack now gives the order first. It expects the same files to go and to stay.

**Cost.** A listing has a new field, and there is a new order. A rotten blob's pack keeps its space until repair has made the new copy, and
one with a rotten table for as long as anything in the cluster is lost or short of a copy. A job on a snapshot that has rotted in both
copies fails about 30 s later than it did.

**Attempt to break it.** None yet, beyond those tests.
