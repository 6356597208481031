# Downloads took a node past its limit, and failed jobs that fitted

**State:** mended.

**How it showed.** In the attempt to break [another mend](room-counted-twice.md). Four users downloaded results whose string ids took over 5 MB in each shard. A node reached 64 MiB of 56.
Beside those downloads, two of eight searches failed as too large in the limit that `estimate` had given.

**Cause.** A blob was counted only after it had been read, and then as no more than its user's share. So a node could hold nine blobs of any size. Nothing asked
the limit, and work that found no room could not have that memory back.

**Fix.** A blob is counted before it is read (`crates/server/src/blobs.rs`). One that is larger than its user's share waits for spare memory, as a loan. Work that finds no room
waits for the loans, and a client that has not taken its blob a second later loses its connection, and asks again.

**Test.** `tests/cluster/estimate.rs`, `several_users_download_long_ids_at_once_within_a_low_limit`, in which the node passed its limit in four runs of five without the fix.
`crates/runtime/tests/budget.rs`, `memory_is_lent_only_if_it_fits_and_is_asked_back_before_work_is_stopped`, has the loan alone.

**Cost.** A large blob is read only when its user's last one has left, which made those downloads about a quarter slower on three nodes. If a node has no room for it within 15 s, the request is refused as `unavailable`.
A download over a slow link can fail while work keeps reaching the limit.

**Attempt to break it.** Three users asked for three large blobs each and read none, while searches ran in 90 and 100 MiB. Before, all eight searches failed. Now all
ended at their first attempt, up to 3 s later.

Someone else then ran downloads in 32 to 96 MiB: idle, beside endless jobs and searches, with wide columns and with a slow client. They took up to 6.9 s instead of 1.8. But in 32 MiB, blobs of 11 MB
could no longer be downloaded at all. Such a blob is now sent if nothing else uses the node for half a second, and may take it [past its limit](one-blob-outgrows-idle-node.md). That download now takes 18 s, and peaks at 24 MiB instead of 44.

**Since then** large blobs are [sent in slices](one-blob-outgrows-idle-node.md), and the loans, their test and their cost are gone.
