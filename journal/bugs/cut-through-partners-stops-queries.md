# `--top` and `edges` fail while each side of a cut has both copies of some shard

**State:** open. **Found by** an independent check of clients' records against the promises.

**How it shows.** Three of seven machines without rack labels are cut off from the others, and all reach the leader. `result --out` works. `result --top` had no answer in 45 s, and fails after two minutes.

**Cause.** `routes_on_either_side` in `crates/coordinator/src/queries/results.rs` gives one node the routes of [one side](rows-across-cut.md), and nobody joins the answers of two.

**The fix to try.** Ask each side for its shards, and join the answers on the leader.

**Test.** `a_query_can_read_every_shard_although_each_side_of_a_cut_has_both_copies_of_some` in `crates/coordinator/src/cluster/tests/wide_cuts.rs` is expected to fail.
