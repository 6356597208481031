# One request that S3 did not answer failed an export, as `invalid`

**State:** mended.

**How it showed.** While the leader published a table, one of its requests had no answer, or its link to S3 was cut for 40 s. After 30 s
the export failed as `invalid`. A few seconds of 503 did the same, on the leader or on all nodes. If they hit the look at the folder around
the table, that check was skipped, and the export wrote inside another program's table.

**Cause.** The client of S3 repeats a request only within 4 s. Every error beyond that was taken for the user's mistake, or for a folder
that may not be listed.

**Fix.** No answer, 408, 429 and a server's error are now an `Outage` (`crates/io/src/tables/outage.rs`). The leader repeats the step that met
one for five minutes, and proves each time that it still leads. The nodes' attempts go on as long. The export then fails as `refused`.
An endpoint that has never answered the process is probably wrong, and gets three tries.

A request that was given up may still be served. So publishing starts again in a new turn, which ends the last and leaves its requests
as harmless as [a frozen leader's](frozen-leader-guts-table.md). A copy out of a turn may already have read its source, and would add a file
to the next turn's table. That alone is repeated in the same turn, under the same name.

**Test.** In `python/tests/test_s3.py`, `test_an_export_outlasts_a_busy_server` at each of five steps,
`test_a_file_that_may_yet_appear_is_published_under_the_same_name` and `test_a_busy_server_does_not_hide_the_table_around_an_export` fail
without the fix. So does `an_export_waits_five_minutes_for_a_destination_that_its_nodes_cannot_reach` in
`crates/coordinator/src/cluster/tests/exports.rs`. The cases that showed it now end with the table published.

**Cost.** A wrong endpoint is reported after about 14 s instead of 7. An outage that does not end is reported after five minutes, or ten if
it begins while files are copied out of a turn. A download waits five minutes at that step too.

**Attempt to break it.** Each request of a turn was read again for being served late. Three limits remain. A process that has never been
served by S3 takes a cut of over 10 to 20 s for a wrong endpoint, and on a node that is still `invalid`. A server that ignores `If-Match` can
serve a removal of `_SUCCESS` after the next turn has written it. And a copy that a server has begun, and ends only after a later turn has
published, adds a file, as [before](late-removal-takes-marker.md); that now takes a second outage or another export.
A second reader found no further limit, and ran nothing.
