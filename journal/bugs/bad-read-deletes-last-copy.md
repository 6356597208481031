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
- A pack with a rotten table cannot say what it holds. The node lists it, and the leader has it discarded once nothing lacks a copy
  and the catalogue is known to list everything.
- `values` and the tail may be torn, so they must be written over in the end. What fails its checksum there is believed only if three
  readings from the device agree. A device that gives the same wrong bytes each time has [its own record](steady-misread-overwrites-values.md).
  The same goes for a pack's version, where wrong readings kept a node from starting.

The embedded catalogue needed no change. It writes back only entries that have passed their checksums, takes each from either copy,
and refuses to start if an acknowledged one is wrong in both.

**Test.** `crates/storage/tests/wrong_reads.rs`; `no_note_is_written_over_or_passed_over_because_it_was_read_wrong` in `tail.rs`;
the coordinator's `a_pack_with_a_rotten_table_is_discarded_only_once_nothing_lacks_a_copy`. In `crates/storage/tests/versions.rs`, a
test that expected the start to delete a damaged pack now gives the order first. It expects the same files to go and to stay.

**Cost.** A listing has a new field, and there is a new order. A rotten blob's pack keeps its space until repair has made the new copy, and
one with a rotten table for as long as anything in the cluster is lost or short of a copy, or until `--abandon-term` after a restore or
a record that was set aside. A job on a snapshot that has rotted in both copies fails about 30 s later than it did. Just after the
ring has changed, such a result is called lost up to 8 s later. A drain may wait up to 90 s for what its node withholds.

**Attempt to break it.** It found three more ways to lose a last copy. Each is mended, with a test that failed before.

- `under_replicated` is 0 for what the catalogue does not list. So a rotten pack was discarded under a restored backup, beside a record
  that was set aside, and before any node had attested the catalogue. The order now waits as the deletion of garbage does
  (the three tests `a_rotten_pack_…` in the coordinator's `history.rs` and `set_aside.rs`).
- A draining node that withheld the last copy of something held nothing that counted, so it was retired and `drain --wait` returned.
  It now stays while its copies are expected back and anything lacks one (`a_drain_waits_for_a_last_copy_that_is_withheld_…`).
- The last reading before a discard came from the page cache, where the previous try had left its wrong bytes
  (`a_pack_is_not_discarded_on_a_wrong_page_…`).

Real rot was compared with the build before, on real processes, both under a running node and across a restart: in a blob, a table, a
pack's last byte, `values` and the tail, and by truncation. Each time the node stayed up, `under_replicated` returned to 0 and stayed,
and a drain ended. The same packs went, those with a rotten table at a start about 30 s later. A result that was rotten in both copies was
called lost and ran again, and a job with such a checkpoint began anew within a second. The changed test in `versions.rs` is as
strict: the same files must go, and those that must stay now also outlive the order.

Two more ways were shown and mended later: a pack was [discarded on old listings](pack-discarded-on-old-listings.md), and a blob was
[given up for a replacement that had rotted](copy-given-up-for-unread-one.md). One limit is left, which loses nothing. A truncated pack whose table is not in
the cache cannot be told from a file of another format, so its space is not given back; before, that was so only at a start.
