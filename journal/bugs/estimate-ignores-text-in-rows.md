# `estimate` ignores the text that a job of `rows` copies

**State:** open. **Found by** an independent test of `rows`.

**How it shows.** A job copies a property of 1 KB to each of 300,000 payments. `estimate` gives 72 MiB. There the job fails and asks for 109, and at 128 it asks for 168. At 180 it is done, but its export needs 226.
With 4 KB, it asks for 283 MiB against an estimate of 71. No node was seen to pass its limit.

**Cause.** `Sizes::of_a_thread` in `crates/algorithms/src/rows/memory.rs` counts a fixed width for any value, and 65,536 rows are computed, stored and exported as one batch.

**The fix to try.** Cut the batches by their bytes, which would mend the export too.

**Test.** `test_rows_with_long_text_fit_the_estimated_memory` in `python/tests/test_known_jobs.py` is expected to fail.
