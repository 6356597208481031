# A download takes a very small node past its limit, if one blob does not fit in it

**State:** open.

**How it showed.** With `--memory 24MiB` and string ids of 8 MiB each, a node reached 32 MiB during a download. With 11 MB of ids in each shard it reached 25 MiB of 24, and 24 of 32.

**Cause.** A blob is read, checked and sent whole.

**What was tried.** [Refusing such a blob](downloads-pass-memory-limit.md) kept the limit, but left a result that was done unreadable, which is worse. So it is sent, but only by a node on which nothing
runs, and one at a time. Sending it in pieces would end this. That needs a checksum of the whole before its first byte, and has not been tried.

**Test.** In `tests/cluster/estimate.rs`, `a_result_is_downloaded_from_an_idle_node_that_has_no_room_for_one_of_its_blobs` fails if the blob is refused, and
`a_node_that_has_no_room_for_one_blob_stays_within_its_limit` is expected to fail.

**Cost.** Half a second for each such blob.
