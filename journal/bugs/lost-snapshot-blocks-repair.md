# One snapshot that was beyond repair kept every later one at a single copy

**State:** mended.

**How it showed.** Both copies of an old snapshot had rotted in the same pieces. A sound one lost a machine, was never copied again, and was
lost with a second machine a minute later.

**Cause.** A task takes four shards of snapshots, oldest first, and asked for the same four for ever.

**Fix.** The inventory counts the tasks that have sought an object since its copies last changed, and a round deals out those with the
lowest count first, whatever made them fail. Within an object, shards that have a whole copy go before those that must be joined.

**Test.** `crates/coordinator/src/cluster/tests/repair.rs`, `a_snapshot_that_is_beyond_repair_does_not_keep_a_later_one_at_a_single_copy`.
Without the fix the later snapshot was missing after the second failure. The reproduction says `held`.

**Cost.** None known.

**Attempt to break it.** The order held only within one round, so with over 30,000 unsettled objects the same starvation came back. That is
mended: see [kept-results-depose-leaders](kept-results-depose-leaders.md).
