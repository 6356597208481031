# Naming a string id in a result cost as much as the graph's ids

**State:** mended. **Found by** an independent test of sizes.

A column such as `parent` or `component` holds keys, and a key does not say which shard has its string.

**How it showed.** With `--with`, `parent` added 1.3 core-seconds to an export of 500,000 vertices, and 42 to one of 2,000,000. Each row group asked a holder of every shard, and so did `uses`.
A download kept all the ids of each shard that had a named vertex, which was 85 bytes for each vertex of the graph, unless the result was small and had no `--with`.

**Fix.** A stored result is named once for all its shards, by three exchanges in `crates/node/src/reshape/names.rs`. Keys are ranks, so a range of keys has a known owner.
The ids go to their ranges once for a snapshot. Each shard then sends its distinct keys there, and gets their strings back. Exports, `uses`, joins and downloads all read that.
A client fetches its part's names as a series of blobs, and keeps only those of the rows in hand. `--top` now takes ids shard by shard too.

Two cases keep the earlier ways, since the first exchange would cost them more than it saves. Picked rows and paths ask each holder once. A small result of at most 2<sup>18</sup> rows is downloaded with the ids of only those rows.
Both also serve where the disks have no room for the exchange.

| rejected | why |
|---|---|
| An index from key to shard, with the strings left where they are | A third exchange for every result, in which each shard decodes all its ids again |
| A call to each range for each shard | Shards times nodes calls for every result, and a random read for every key |

**Test.** `test_naming_a_results_string_ids_takes_few_connections` in `python/tests/test_growth.py`, and `naming_vertices_fetches_no_ids_but_of_the_shards_that_have_a_row`.

**Cost.** The first such export or large download of a snapshot moves all its ids once, and keeps them in scratch files. A large download now needs a leader while it begins.
