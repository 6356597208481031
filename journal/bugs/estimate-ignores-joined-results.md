# `estimate` and admission leave out a result that a job uses

**State:** mended.

**How it showed.** An independent test of memory and progress found it. A job on a small snapshot used a result of a much larger one. Under the `--memory` that `estimate
--jobs` gave, it was admitted, stopped at the limit, and failed.

**Cause.** `Join::fetch` in `crates/node/src/join/mod.rs` holds a quarter of a node's share of the other snapshot's ids and rows at once. No footprint counts that.

**Fix.** A footprint has one shard of the other snapshot (`sizing::joined_shard`), and a node reads more at once only if its grant has room. `estimate` looks up the
results that its jobs use, with the function that admission uses. A shard's ids can only be decoded whole, so no piece can be smaller.

**Test.** `tests/sandboxed/test_estimate_ignores_joined_results.py`. The reproduction says `held`.

**Cost.** A small job joins a large result one shard at a time on each node, with two barriers for each.

**Attempt to break it.** None yet.
