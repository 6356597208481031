# A job that fitted was stopped, because the blobs that it had read were counted twice

**State:** mended.

**How it showed.** On one real node, a search among long ids failed in limits of 80, 90 and 100 MiB, in which the node had reached no more than 67. Before
[room was kept for blobs](wide-filter-passes-memory.md), it had ended within each of those limits.

**Cause.** The limit counts what is resident and what is reserved. A blob's room was kept until the reader next looked at it, long after the kernel had begun to count it, and
several blobs are read at once.

**Fix.** The thread that reads the disk gives the room up (`crates/storage/src/store.rs`). That alone did not save the search, since a blob is resident before its read has ended. So work that is refused
first waits for all reservations to end, and then looks again (`crates/runtime/src/memory/spare.rs`). The search now ends in those limits, and in 72 MiB.

**Test.** `crates/storage/tests/memory_limit.rs`, and in `crates/runtime/tests/budget.rs` `work_is_not_stopped_for_room_that_another_thread_has_already_filled`. Each fails without its half of the fix.

**Cost.** Work that does not fit may be stopped up to 2 s later, and requests for rows are refused meanwhile. It looks again only once, so in 72 and 80 MiB the search
mostly needed its second attempt.

**Attempt to break it.** Three searches at once ran beside requests for rows, on one and on three nodes of a busy host, in limits from 48 to 146 MiB. In the estimated limit none was
stopped. In 80 MiB a node once reached 81. The cause was older than this mend: [downloads kept no room for their blobs](downloads-pass-memory-limit.md).
