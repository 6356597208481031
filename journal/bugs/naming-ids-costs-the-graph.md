# Naming a string id in a result costs as much as the graph's ids

**State:** open. **Found by** an independent test of sizes.

A column such as `parent` or `component` holds keys, and a key does not say which shard has its string.

**Exports.** With `--with`, `parent` added 1.3 core-seconds on 500,000 vertices, and 42 on 2,000,000. `write_shown` in `crates/node/src/export.rs` names the keys of each row group apart, and asks a holder of every shard.
An export does not use the node's cache for its own shard, so it reads and indexes those keys again each time. **This has no test:** a shard needs many row groups to show it, and so a graph of over a gigabyte.

**Downloads.** `IdLookup` in `crates/client/src/results/ids.rs` keeps all the ids of each shard that has a named vertex, which was 85 bytes for each vertex of the graph.
A result that has under a sixteenth of the vertices is now cut down by the nodes, and 272 rows took no more memory with `paths` than without. By reading, a larger result, or one `--with` a column, is as before.

**The fix to try.** Name ids by a look-up, in one place for exports, downloads and `uses`.

**Test.** `naming_a_few_vertices_holds_no_more_than_one_shards_ids` in `ids.rs` is expected to fail.
