# `estimate` and admission leave out a result that a job uses

**State:** open.

**How it showed.** An independent test of memory and progress found it. A job on a small snapshot used a result of a much larger one. Under the `--memory` that `estimate
--jobs` gave, it was admitted, stopped at the limit, and failed.

**Cause.** `Join::fetch` in `crates/node/src/join/mod.rs` holds a quarter of a node's share of the other snapshot's ids and rows at once. No footprint counts that.

**The fix to try.** Fetch in pieces of a fixed size, and add one piece to the job's footprint.

**Test.** `tests/sandboxed/test_estimate_ignores_joined_results.py` is expected to fail.
