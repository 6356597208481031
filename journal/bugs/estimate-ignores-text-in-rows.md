# `estimate` ignores the text that a job of `rows` copies

**State:** mended for text that many rows repeat. **Found by** an independent test of `rows`.

**How it shows.** A job copies a property of 1 KB to each of 300,000 payments. `estimate` gives 72 MiB. There the job fails and asks for 109, and at 128 it asks for 168. At 180 it is done, but its export needs 226.
With 4 KB, it asks for 283 MiB against an estimate of 71. No node was seen to pass its limit.

**Cause.** `Sizes::of_a_thread` in `crates/algorithms/src/rows/memory.rs` counts a fixed width for any value, and 65,536 rows are computed, stored and exported as one batch.

**Fix.** A chunk's rows are filtered, evaluated and stored in slices, each with about 1 MiB of their ends' text. An export reads those as its batches.

**Test.** `test_rows_with_long_text_fit_the_estimated_memory` in `python/tests/test_known_jobs.py`.

**Cost.** One pass over the lengths of the text.

**What is left.** The estimate still gives each vertex 16 bytes for a column, so it is too low if the column itself is large. The arguments of aggregates are not sliced.
