# `--top` and `edges` failed while each side of a cut had both copies of some shard

**State:** mended. **Found by** an independent check of clients' records against the promises.

**How it showed.** Three of seven machines without rack labels were cut off from the others, and all reached the leader. `result --out` worked. `result --top` had no answer in 45 s, and failed after two minutes.

**Cause.** `routes_on_either_side` in `crates/coordinator/src/queries/results.rs` gave one node the routes of [one side](rows-across-cut.md). And only runs probed a silent peer, so on an idle cluster the cut was never known.

**Fix.** If only both sides together have every shard, the routes name both. The leader tells all nodes who sits out, and passes on the questions that cross the cut (`crates/transport/src/calls/relay.rs`). A question that fails for a silent peer has that probed.
Joining the two sides' answers on the leader was rejected: paths, names of ids and `--latest` each take several rounds, and every one would have needed its own join.

**Test.** `questions_are_answered_while_neither_side_of_a_cut_has_every_shard` in the simulation, and `a_query_can_read_every_shard_although_each_side_of_a_cut_has_both_copies_of_some`, which was expected to fail.

**Cost.** `WIRE` rises. During such a cut the candidates for an answer pass through the leader, and no timelines are built.

**Still so.** A column that no job or download has named before cannot be gathered across the cut, so `--with` may wait for the link.
