# A copy that S3 ended late added a file to a finished table

**State:** mended.

**Found by** an independent test of the known issues.

**How it showed.** The coordinator restarted during a slow copy. The export went on and succeeded, and the table then had 1,031
rows for 1,000 vertices.

**Cause.** Each turn gave the parts new names, and ending a turn does not stop a copy that has read its source.

**Fix.** Whatever becomes visible, the marker included, is a multipart upload whose id is recorded in the turn. Whoever ends the
turn aborts it. For servers that lack such uploads there is a second guard.
A turn records its names in an empty file before it copies, and whoever goes on with that export uses the same. Anyone
who means to remove those parts removes that file first, so a late removal cannot meet a name that was taken over.

**Test.** `crates/publish/src/tests/rule.rs`, `a_part_that_an_overtaken_turn_may_yet_copy_is_one_of_its_successors`.

`python/tests/test_s3_late.py`, `test_a_write_that_the_server_ends_late_changes_nothing`, has another table take over.

**Cost.** Five more requests for each file, and three for each table.

The uploads at first broke servers that take the call for another: their answer counted as an outage, and no table could be replaced. Three older reproductions showed that.
`test_a_server_that_takes_an_upload_for_another_call_gets_plain_copies` guards it, and was not seen to fail.

**Attempt to break it.** An independent test of the clients replaced tables on SeaweedFS in about 160 rounds, with late, lost and failed calls. Only copies that the server itself spoilt went unnoticed.
