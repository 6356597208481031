# A deeply nested `CASE` over strings takes a node past its memory limit

**State:** open. **Found by** an independent test of sizes.

**How it shows.** An `edge_where` of 16 KB nests `CASE` 55 deep, with strings of 250 bytes. The job is done, and a node with `--memory 200MiB` peaks at 934 (P54). In a container that would end the node.

**Cause.** `Formula::compute` in `crates/filter/src/formula.rs` spells out each literal for all the rows of a chunk, and each level holds its column while the next is computed. Admission counts none of it, and a filter is not stopped at the limit.

**The fix to try.** Keep a literal as one value, or take fewer rows at a time for a deep expression.

**Test.** `test_a_nested_case_keeps_within_the_memory_limit` in `python/tests/test_growth.py` is expected to fail.
