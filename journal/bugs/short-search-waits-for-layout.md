# A short search waits for minutes if its snapshot has no layout

**State:** mended. **Found by** an independent check of clients' records.

**How it shows.** A user with long jobs running asks for a two-hop search on a snapshot that has not been used lately. It waits for its turn for over five minutes, with memory to spare.

**Cause.** `dispatch::express` takes only a layout that stands. Only the ordinary order builds one, and that skips a user who has no slot.

**Fix.** A short search whose snapshot has no layout is considered although its user has no slot, and so has one built by the usual rules (`scheduler/order.rs`).

**Test.** `a_short_search_starts_at_once_on_a_snapshot_without_a_layout_although_its_user_has_no_slot` in `crates/coordinator/src/cluster/tests/waits.rs`.

**Cost.** The build shares the cores with the passes that run.

**Attempt to break it.** None yet.
