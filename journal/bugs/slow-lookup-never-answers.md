# A lookup that takes the nodes over 12 s gets no answer

**State:** open. **Found by** an independent test of size and slowness.

**How it shows.** `edges --at` for 41 rows among 2e6 accounts, over links of 10 Mbit/s, fails after two minutes with "no leader answered". The leader is well throughout (P62, P66).

**Cause.** `ANSWER_TIMEOUT` in `crates/client/src/leader.rs` bounds all of the nodes' work, which each try begins again. That work grows with the graph: `Scan::ids_of` in `crates/node/src/edges/scan.rs` fetches the whole id column of each shard that has a neighbour.

**The fix to try.** Ask patiently, as a backup does, and have each holder look up the few ids. `--top`, `--ids` and `--path-to` have the same limit.

**Test.** `tests/sandboxed/test_slow_lookup_never_answers.py`, which is expected to fail.
