# A deeply nested `CASE` over strings takes a node past its memory limit

**State:** mended. **Found by** an independent test of sizes.

**How it shows.** An `edge_where` of 16 KB nests `CASE` 55 deep, with strings of 250 bytes. The job is done, and a node with `--memory 200MiB` peaks at 934 (P54). In a container that would end the node.

**Cause.** `Formula::compute` in `crates/filter/src/formula.rs` spells out each literal for all the rows of a chunk, and each level holds its column while the next is computed. Admission counts none of it, and a filter is not stopped at the limit.

**Fix.** A formula of strings with more than three levels is computed for 1,024 rows at a time. Computing the deepest part first would have mended a chain, but not a balanced tree.

**Test.** `test_a_nested_case_keeps_within_the_memory_limit` in `python/tests/test_growth.py` failed before.

**Cost.** Such a formula copies the columns that it reads.
