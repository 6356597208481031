# One dead machine and one cut link stranded a last copy

**State:** mended.

**How it showed.** Of five machines one was dead, and one could not call another. Jobs waited and nothing was repaired, although four
machines were running and held every shard.

**Cause.** Nobody was told to read from the end of a cut that sits out, not even the nodes that reach it.

**Fix.** If no other node has a whole copy of a shard, repair fetches it from the one that sits out, by each replica that has no cut to it.
The other replica then copies from that one, and jobs go on.

**Test.** `crates/coordinator/src/cluster/tests/repair.rs`, `the_last_copy_of_a_shard_is_fetched_from_a_node_that_sits_out_for_a_cut`.
Without the fetch no job ran, and 16 shards stayed under-replicated. The reproduction says `held`.

**Cost.** None known.

**Attempt to break it.** The new rule was read for copies that it might drop, and it only adds sources. The reproduction holds. No other case was run.
