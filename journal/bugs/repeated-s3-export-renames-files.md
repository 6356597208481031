# A repeated export to S3 gave every file a new name

**State:** mended. **Found by** an independent test of the connectors.

**How it showed.** On SeaweedFS, an export that was repeated 2 s later without `--replace` deleted all 32 parts and wrote them again.

**Cause.** That server goes on listing an emptied turn. Any other turn made a publisher fear late removals, and take new names.

**Fix.** A turn that holds nothing is none. And without `--replace`, a whole table whose marker stands keeps its names beside a real one too, since no publisher removes a part before the marker.

**Test.** `a_turn_that_was_left_behind_makes_a_repeated_export_delete_no_file` in `crates/publish/src/tests/rule.rs`.

**Cost.** One more listing for each turn that is found.

**Attempt to break it.** None yet.
