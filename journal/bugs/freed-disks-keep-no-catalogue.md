# For ten minutes after disks were freed, no node had the catalogue

**State:** mended. **Found by** an independent test of the core.

**How it showed.** The nodes' disks were nearly full during some batches, and were then freed. A later job was `done`, the coordinator's disk was lost, and no node could give the catalogue back (P12, P14).

**Cause.** The keepers had dropped writes for lack of room, and the leader sent another base only after ten minutes.

**Fix.** The node knows when it has room, so it asks. A keeper whose tail lacks anything asks for a base within a second. If that is in vain, it asks again whenever its free space has doubled.

**Test.** `crates/node/src/keeping.rs`, `a_base_is_asked_for_once_whenever_a_disk_that_lacks_one_has_gained_room`.

**Cost.** A keeper that is short of room is sent the whole catalogue more often.

**Attempt to break it.** None yet.
