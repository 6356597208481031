# A load exited with 1 and went on, when a link in its path moved

**State:** mended in part. **Found by** an independent test of loads.

**How it showed.** A user loaded through a link `current`, which moved during the load. The command failed, and the snapshot was made all the same (P41).

**Cause.** The server rewrote a user's paths to their targets at each poll, so a later poll looked like another request under the same key.

**Fix.** The server only judges the paths. Links are followed once, when the load is planned (`follow_links` in `crates/tables/src/listing/finds.rs`).
The paths are still judged at each poll, and a new leader plans again, until [an accepted load is recorded](removed-load-comes-back.md).

**Test.** That of [the same fault's return](users-publishing-link-fails-load.md). The reproduction holds.

**Cost.** None.

**Attempt to break it.** None yet.
