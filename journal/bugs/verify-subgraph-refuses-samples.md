# `verify --subgraph` called a right answer wrong

**State:** mended.

**How it showed.** For sampled betweenness with a filter on string ids, it named vertices whose scores differed.

**Cause.** A string id is hashed by its rank among all the snapshot's ids, and the reference ranked only those that it had kept.

**Fix.** The ranks cannot be had without holding every id, which is what `--subgraph` is there to avoid. It now says that it
cannot check such a job, and how to: without the flag, or with the sources that the report lists.

**Test.** `tests/sandboxed/test_verify_subgraph_refuses_samples.py`, which failed before the fix and is no longer expected to.
The reproduction says `held`.

**Cost.** Such a job still cannot be checked with `--subgraph` as it was submitted.

**Attempt to break it.** Integer ids, and string ids with listed sources, are still checked. A job whose `samples` take every
vertex was refused too, though no rank matters to it. It is checked again, and the test has that case.
